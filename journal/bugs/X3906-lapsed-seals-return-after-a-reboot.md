# X3906: lapsed seals came back after a router's host rebooted

**Found by** the check of the fixes to keys, on real processes. It came with the fix to [X3109](X3109-every-pod-stops-at-once.md).

**How it showed.** A router stopped, and its host took 135 s to reboot. 12 of 12 free keys then got `answer_failed` there.

**Cause.** In case the wall clock had stepped, the router aged its earlier run's seals by no more than its host's uptime.

**Fix.** It goes by the wall clock. If the uptime does not bear that out, it does not tell the leader that it has every seal.

**Test.** `TestSealsThatARouterLeftLapseWhileItsHostReboots` (`control/feed`).

**Cost.** Such a start counts as a crash, for [X3100](X3100-keys-wait-for-a-vanished-router.md).
