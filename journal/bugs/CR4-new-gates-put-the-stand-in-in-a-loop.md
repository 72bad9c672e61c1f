# With no quorum, new pods put the stand-in in an endless loop

**Found by** the check of 0.6.0's deployment files, first on a real cluster.

**How it showed.** Once new pods were as many as the old gates, the surviving controller gave no plan, status or enrolment, and logged 500 lines a second.

**Cause.** A stand-in counted every gate that it heard as it began, and was unfit if half as many of the roster's were alive. New gates cannot join the roster without a leader, so every spell was unfit at its first step, and the next began at once. They could also have given a majority to a controller that heard few of the roster's gates.

**Fix.** A volunteer, a stand-in and a handover all count only the roster's gates. A stand-in also begins at most once in a plan's period.

**Test.** `TestGatesThatWaitToJoinNeitherUnseatNorElectAStandIn`.

**Cost.** None.
