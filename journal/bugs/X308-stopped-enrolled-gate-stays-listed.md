# An enrolled gate that stopped during an election stayed listed

**Found by.** The check of the operator's tools.

**How it showed.** 16 of 16 gates that got SIGTERM as the leader was killed were listed as dead, which lasts 15 minutes.

**Cause.** The gate said its last word once, and exited 0.2 s later. A new leader keeps a gate that it has not heard.

**Fix.** Once it has stopped serving, the gate goes on reporting until its seat is taken away, for at most 5 s. Answers that its drain timeout cut off no longer count in that report.

**Tests.** router `TestAnEnrolledGateStopsOnlyOnceItIsOffTheRoster`.

**Cost.** A stop takes up to 0.7 s longer, or 5 s with no leader. After a longer spell with no leader the gate is still listed as silent.
