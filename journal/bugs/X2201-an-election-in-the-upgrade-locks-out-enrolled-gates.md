# X2201: a leader's crash during the upgrade locks out enrolled gates of 0.4.0 (open)

**Found by** the last check of upgrades and recovery. All figures are from simulated accelerators.

**How it showed.** Half of a site's enrolled gates were stopped for the upgrade as the leader died. On 0.5.0 they were refused their names, in 5 of 5 runs. A cut of 4 kW then delivered 1.6, and status said `short`. A gate that stops while the controllers are down is locked out too. By the code, that lasts 15 minutes, or 4 hours in a cut.

**Cause.** A gate of 0.4.0 declares no token, and says that it enrolled only in its reports. [X1801's fix](X1801-upgrade-locks-out-enrolled-gates.md) reads those from the leader's memory. The next leader has none, so `Claim` takes it for a gate with a certificate file.

**Not fixed.** The roster could mark a member that reports as enrolled, for `Claim` and `noteAbsent` to honour. That was not tried: it changes the roster's format and who may take a name, and would not help a gate that no leader of 0.5.0 has heard.

**What to do.** `retire` the name, `uncordon` it, and restart the gate. The changelog's step says so.

**Test.** feed `TestAnEnrolledGateOfAnEarlierReleaseComesBackAfterAnElection`, expected to fail.
