# X1801: the upgrade from 0.4.0 locked every enrolled gate out

**Found by** the check of the fixes to certificates and enrolment. It was never released.

**How it showed.** An enrolled gate of 0.4.0 was stopped cleanly and started on 0.5.0. It was refused its own name for ever, and `retire` did not free it. The upgrade's steps left 0 of 4 machines.

**Cause.** A gate of 0.4.0 declares no token, so the leader kept its name as that of a gate with a certificate file. A retirement freed no name whose holder was remembered as stopping.

**Fix.** A name is not kept if its last holder reported that it was enrolled, nor if it is retired.

**Test.** feed `TestAnEnrolledGateOfAnEarlierReleaseComesBackUnderItsName`.

**Cost.** None. [X2201](X2201-an-election-in-the-upgrade-locks-out-enrolled-gates.md) has the rule that replaced the first half of this.
