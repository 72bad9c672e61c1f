# A join token could take the name of any gate that was down

**Found by.** The reading of the journal.

**How it showed.** After 3 s of a gate's silence, anyone with a join token could enrol under its name, and take its place in the roster.

**Cause.** The leader asked only whether the name was live.

**Fix.** A controller tells a gate the name of its token, and the gate declares that. So it is in the roster, and outlasts a change of leader. A listed name is given only to the same token, and never if its gate has a certificate file. A gate that renews with another token declares that one.

**Tests.** feed `TestATokenTakesOnlyTheNameOfItsOwnSilentGate`, e2e `TestGatesEnrolAndLeave`.

**Cost.** A crashed gate that returns with another token waits until its name leaves the roster, or is retired and uncordoned. So does one that had enrolled under 0.4.0.

**Still open.** A name that the roster lacks is free: that of a gate which has never started, was retired and uncordoned, or has been silent for 15 minutes. Controllers never see which certificate files were issued. Closing that needs a lasting record of names in the ledger, which was not tried. feed `TestATokenCannotTakeTheNameOfAForgottenGateWithACertificateFile` is expected to fail. Holders of one token can take each other's silent names, since that is how a pod with no disk comes back.
