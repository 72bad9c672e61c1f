# X5103: a regained roster made a router forget the earlier gates

**Found by** the check of the fix to K10, on real processes.

**How it showed.** Every node was killed, and only the routers kept their disks. They refused 20 old keys, as they should. Then the new leader regained a roster, after a recovery from a backup or a split of 3 s. All 20 keys got a second answer.

**Cause.** A router counts the earlier gates as just retired until the new roster's first change is settled, and knew that change by its revision of 1. A leader that regains a roster numbers every change anew.

**Fix.** It goes by the revision that the change had when it was made.

**Test.** `TestAKeyHasOneAnswerIfControllersThatStartedEmptyRegainARoster` (`core/attempt`). On real processes, 0 of 20 keys now get a second answer, with either trigger.

**Cost.** From reading: a backup from the new site's first minutes still has that change. If it is recovered later, a router that has run since the loss refuses callers' keys for 140 s again.
