# X4601: a reboot with a step of the clocks, and a lost roster, gave keys two answers

**Found by** the check of [X4304's fix](X4304-gate-reboot-revives-seals.md), which caused it. The engines were simulated.

**How it showed.** Every node was killed. The gates rebooted with whole disks and clocks 150 s ahead, and the only controller returned empty. 24 of 24 keys got other text.

**Cause.** Seals were aged by the wall clock, since routers count a rebooted gate as one that may have forgotten. But a new roster takes those processes as the first.

**Fix.** That fix was undone.

**Test.** `TestASealOutlastsARebootAtWhichTheClockSteps`, which that fix had replaced.

**Cost.** X4304 is open again.
