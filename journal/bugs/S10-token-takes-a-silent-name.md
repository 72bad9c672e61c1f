# A join token could take the name of any gate that was down

**Found by.** The reading of the journal.

**How it showed.** After 3 s of a gate's silence, anyone with a join token could enrol under its name, and take its place in the roster.

**Cause.** The leader asked only whether the name was live.

**Fix.** A controller tells a gate the name of its token, and the gate declares that. So it is in the roster, and outlasts a change of leader. A listed name is given only to the same token, and never if its gate has a certificate file. A gate that renews with another token declares that one.

**Tests.** feed `TestATokenTakesOnlyTheNameOfItsOwnSilentGate`, e2e `TestGatesEnrolAndLeave`.

**Cost.** A crashed gate that returns with another token waits until its name leaves the roster, or is retired and uncordoned.

**Names that the roster lacked** were still free after that. The roster now keeps the name of a gate with a certificate file that it drops for silence, until it returns or is retired. Controllers never see which files were issued, so the name of a gate that has never started is like any new one. That gate takes it from the enrolled holder when it starts, and status warns of both. The tests are feed `TestATokenCannotTakeTheNameOfAForgottenGateWithACertificateFile` and `TestAGateWithACertificateFileTakesItsNameFromAnEnrolledOne`.

**Gates of 0.4.0** say only in their reports whether they enrolled, and a name was kept only if the present leader had heard that it had not. A leader now writes that in the roster, so it outlasts an election. The test is feed `TestAnEarlierReleasesGateKeepsItsNameThroughAnElection`.

**Still open** is a gate that no leader of 0.5.0 has ever heard. Nothing that 0.4.0 stored says how it joined, so both kinds must be treated alike. Keeping all their names was tried, and [locked a stopped site out](X3907-upgraded-site-cannot-enrol.md). `TestATokenCannotTakeTheNameOfAnEarlierReleasesGateThatTheLeaderHasNotHeard` is expected to fail.

Holders of one token can take each other's silent names, since that is how a pod with no disk comes back. A gate says itself that it is enrolled, so the last rule does not stop a changed program that has a token.
