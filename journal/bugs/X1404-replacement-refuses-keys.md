# X1404: a dead gate's replacement got every key refused

**Found by** the check of arbiters and diaries.

**How it showed.** One gate of two was killed, and a new one joined. 36 of 36 new keys were refused, and 6 of 6 running answers interrupted.

**Cause.** The new registrar called for a census, which needed the dead gate.

**Fix.** Each seal has two holders, so a census can do without one gate for the time in which no other has forgotten anything. A gate that a router saw joining has forgotten nothing.
A router that has started since did not see that, and still refuses.

**Tests.** `TestKeysAreServedWhenADeadGatesReplacementJoins` (`core/attempt`).

**Cost.** None.
