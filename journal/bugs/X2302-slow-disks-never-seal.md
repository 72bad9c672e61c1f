# X2302: with slow disks at two registrars, answers failed though their seals were written

**Found by** a check of a record against every promise.

**How it showed.** With writes of 0.8 s at two gates of three, 90 of 200 keyed answers hung at their end for 20 s and failed. New keys were still accepted, and status had no warning.

**Cause.** A vote waited for every key's lines so far, which took longer than a router waits. So did each retry.

**Fix.** A vote waits only for its own key's line, so a retry finds it written. All 200 were then whole, and none took over 3.6 s. While a write takes over 3 s, the gate gives new keys no vote, and status says so.
Limits of 1 s and 1.5 s were tried. They refused about half of the keys at writes of 0.6 and 0.8 s, and at 0.8 s the slowest answer took as long.

**Tests.** `TestOnlyWhatNeedsAHungDiskWaitsForIt` and `TestARegistrarWithAHungDiskGivesNewKeysNoVoteAndSaysSo` (`serve/registrar`).

**Cost.** An answer's end can wait for two writes, so writes of 1.5 to 3 s at two registrars pass the 3 s gap.
