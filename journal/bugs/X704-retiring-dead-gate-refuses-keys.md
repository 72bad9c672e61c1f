# X704: retiring a dead gate of three refused every key for 2 minutes

**Found by** the check of the fixes to keys.

**How it showed.** Every new key got a 503 for 119 s, and 4 of 4 running answers on healthy gates failed.

**Cause.** One gate of two is a quorum, and need not have been in an earlier quorum of three. So every key needed a census, and that needed the retired gate.

**Fix.** The two together are in every earlier quorum. If both vote, any seal of either counts, and no census is taken.

**Tests.** `TestRetiringADeadGateOfThreeRefusesNoKeyAndForgetsNone` (`core/attempt`).

**Cost.** None. For those 2 minutes both gates must be up.
