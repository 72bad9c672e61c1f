# X4304: lapsed seals came back after a gate's host rebooted

**Found by** the second check of runs and origins, on real processes.

**How it showed.** A gate's host took 130 s to reboot. 12 of 12 free keys, and some repeats of new answers, then got `answer_failed`.

**Cause.** In case the wall clock had stepped, a diary's seals were aged by no more than the host's uptime, as in [X3906](X3906-lapsed-seals-return-after-a-reboot.md).

**Fix.** They go by the wall clock. A rebooted gate already counts as one that may have lost every seal, so a step is no worse than a lost disk.

**Test.** `TestSealsLapseWhileAGatesHostReboots` (`serve/registrar`). It replaces a test that the seal outlasts such a step, which a gate cannot tell from a slow reboot.

**Cost.** A reboot with a forward step of the clock drops the diary's seals. That gives a second answer only where a lost disk does, in [K10](K10-keys-forgotten-in-a-crash.md).
