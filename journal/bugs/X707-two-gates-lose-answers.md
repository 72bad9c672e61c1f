# X707: with two gates, the death of one interrupts half of the keyed answers (open)

**Found by** the check of the fixes to keys.

**How it showed.** 6 of 12 streams ended in `answer_interrupted` after 20 s, some of them on the healthy gate.

**Cause.** The key's first registrar decides alone. If the other could too, both sides of a split would answer.

**Fix.** None. It needs a third voter, such as a controller, which would put controllers on the path of a request. A site should have three gates.

**Tests.** `TestAnAnswerEndsWhenOneGateOfTwoDies` (`core/attempt`) is expected to fail.

**Cost.** Only keys that callers choose are affected.
