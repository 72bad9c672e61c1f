# X4501: a high key that paused for 4 s lost its places

**Found by** the check of [X3704's fix](X3704-long-batch-keeps-its-claim.md), which caused it.

**How it showed.** In a wave of long answers, a high key sent 10 requests in 2 s, paused for 4, and so on. Up to 30 of 60 were refused, where 0 to 2 had been.

**Cause.** The rate was measured inside one spurt, so the pause belied it. Waiting clients took the places at once, and kept them for a minute.

**Fix.** That fix was undone. Judging a rate only after 10 s was tried first, and still gave 3 refusals or more in each of four runs.

**Test.** `TestPlacesAreKeptOnlyForAPriorityThatGoesOnAskingWhileNoneComeFree`, with a stream that pauses.

**Cost.** X3704 is open again.
