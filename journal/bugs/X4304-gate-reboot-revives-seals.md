# X4304: lapsed seals came back after a gate's host rebooted (open)

**Found by** the second check of runs and origins, on real processes.

**How it showed.** A gate's host took 130 s to reboot. 12 of 12 free keys, and some repeats of new answers, then got `answer_failed`.

**Cause.** In case the wall clock had stepped, a diary's seals were aged by no more than the host's uptime, as in [X3906](X3906-lapsed-seals-return-after-a-reboot.md).

**Tried, and undone.** Seals went by the wall clock. That ended this case, but [gave keys a second answer](X4601-stepped-reboot-and-a-lost-roster.md) after a step of the clocks, which is worse.
A gate alone cannot tell a slow reboot from a step. It could learn which from a node that kept the time, which was not built.

**Test.** `TestSealsLapseWhileAGatesHostReboots` (`serve/registrar`) is expected to fail.
