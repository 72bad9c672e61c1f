# A repeat's `message_start` said 0 input tokens

**Found by** the client check.

**How it showed.** The first stream of a key said 10, and its repeat 0.

**Cause.** Replayed chunks were built with no counts.

**Fix.** They have the prompt's length, and running usage if that was asked for, as live ones do.

**Test.** `TestAReplayHasTheCountsOfALiveStream`.

**Cost.** None.
