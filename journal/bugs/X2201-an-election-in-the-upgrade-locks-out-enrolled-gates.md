# X2201: a leader's crash during the upgrade locks out enrolled gates of 0.4.0

**Found by** the last check of upgrades and recovery. All figures are from simulated accelerators.

**How it showed.** Half of a site's enrolled gates were stopped for the upgrade as the leader died. On 0.5.0 they were refused their names, in 5 of 5 runs. A cut of 4 kW then delivered 1.6, and status said `short`. A gate that stops while the controllers are down is locked out too. By the code, that lasts 15 minutes, or 4 hours in a cut.

**Cause.** A gate of 0.4.0 declares no token, and says that it enrolled only in its reports. [X1801's fix](X1801-upgrade-locks-out-enrolled-gates.md) reads those from the leader's memory. The next leader has none, so `Claim` takes it for a gate with a certificate file.

**Fix.** A name is kept from tokens only if its gate is known to have a certificate file. A gate of 0.5.0 declares that. For one of 0.4.0, which declares no link either, it takes a report that the present leader has heard.
Marking enrolled gates in the roster was rejected, since it cannot help one that stopped while the controllers were down: nothing that 0.4.0 stored tells the two sorts apart.

**Tests.** feed `TestAnEnrolledGateOfAnEarlierReleaseComesBackAfterAnElection` and `TestTheNameOfAnEarlierReleasesGateIsKeptIfItSaidThatItHadNotEnrolled`. On real processes all three gates came back.

**Cost.** A token can take the name of a silent gate of 0.4.0 with a certificate file that the leader has not heard, as it could in 0.4.0. That gate takes it back when it starts.
This reopens a part of S10, so `TestATokenCannotTakeTheNameOfAnEarlierReleasesGateThatTheLeaderHasNotHeard` is expected to fail.
