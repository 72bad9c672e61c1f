# X708: a repeat as a key's 2 minutes ended locked it for 2 more

**Found by** the check of the fixes to keys.

**How it showed.** Keys were repeated in a loop from 119.5 s to 120.5 s. At 125 s, 15 of 20 got `answer_failed`.

**Cause.** A repeat sealed the run anew once the old seal had lapsed, and the gate then dropped the text. It did so up to 0.1 s late, which widened the window.

**Fix.** A repeat that has seen an upheld seal passes on its age, and needs none once that has lapsed. A gate drops what is due before it lets a reader attach.

**Test.** `TestARepeatAsAnAnswerExpiresDoesNotLockItsKeyAgain` (`core/attempt`).

**Cost.** None. An answer that no client read to its end is still sealed only by its first repeat. That seal outlasts the text, and until it lapses the key gets `answer_failed`.
