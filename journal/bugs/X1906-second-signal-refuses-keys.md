# X1906: a second SIGTERM got every key refused for 140 s

**Found by** the check of the newest fixes to keys.

**How it showed.** Three enrolled gates were replaced in turn, and each drain was cut short with a second signal. 0, 24 and then 36 of 36 new keys got a 503.

**Cause.** The signal killed the gate before its hand-over, so it counted as retired (X1403).

**Fix.** A gate's second signal ends the drain, as `--drain-timeout` does. A third kills it.

**Test.** `TestAGateHandsOverItsKeysAfterASecondSignal` (`e2e`).

**Cost.** A gate can take 20 s more to exit after that signal.
