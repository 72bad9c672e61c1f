# `helm rollback` ran a recovery again

**Found by** the check of 0.6.0's deployment.

**How it showed.** After a recovery, the previous revision has the Job with `--yes`. A rollback left no leader. If that controller had missed a command, the steps and `/readyz` then pointed to wiping the two that had it.

**Cause.** The Job was tied to no state, and a recovery always raises the generation.

**Fix.** The Job that shows a volume notes its position there. The Job with `--yes` refuses any other position, and a revision that has recovered before. A Helm hook would not cover a value that is left set. A position given as a value would have changed the documented steps.
A recovery by hand now stores the position that it began from. Until it leads, `recover` shows that as its position, so it outranks no data that has more, and a controller that has more says so in `/readyz`.
A revision that 0.6.0's chart made still runs that release's bare `--yes`. The real binary refuses files of format 7, and changes nothing in them. On a volume that no later release has joined with, it recovers and stores no position. That is then read from the log, with its generation unknown.

**Test.** `TestAJobRecoversOnlyOnceAndFromThePositionThatWasShown` and `TestAMemberThatIsAheadOfARecoverySaysSo`. `TestARecoveryThatRelease060RepeatsLosesNoCommand` runs 0.6.0's binary on both kinds of volume.

**Cost.** Step 1 cannot be skipped. After 0.6.0 has recovered a volume, nobody leads until a person recovers again.
