# X3402: the will of a gate that still vouches

**Found by** the third check of the fencing of rosters, on real processes.

**How it showed.** A lone gate with a certificate file stopped while nobody led, and a leader came within 0.6 s of its last word. It then started both beyond a split and on another host. 24 of 24 keys got two answers.

**Cause.** With no leader a stopping gate goes on vouching, so that it can serve keys after a restart. But it sent the same will, and a leader [counts out](../fencing-rosters.md) a gate whose will it has. So it did if its diary could not record that it had stopped vouching.

**Fix.** Such a gate leaves a will only once its diary says that it vouches no more. An enrolled one always may: its diary already says that it is leaving.

**Test.** `TestAGateThatGoesOnVouchingLeavesNoWill` (`serve/gate`).

**Cost.** If it then moves with no disk, it counts as crashed, as it already did if the leader came a second later.

**Lead, from reading.** An enrolled gate leaves a will even if its diary could be neither written nor spoiled.
