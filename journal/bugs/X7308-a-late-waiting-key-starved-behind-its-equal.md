# X7308: a key that began to wait during a higher priority's batch starved behind its equal

**Found by** a second check of 0.6.0's clients.

**How it showed.** After the high batch, two low keys had 54 and 0 starts.

**Cause.** One mark served all priorities, so the newcomer began from the high key's count.

**Fix.** Each priority has its own mark.

**Test.** `TestAKeyThatComesWhileAHigherPriorityIsServedIsNotBehindItsEquals` (`core/attempt`).
