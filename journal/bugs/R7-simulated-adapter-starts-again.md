# The simulator began an adapter's continued completion again

**Found by** reading.

**Cause.** It knew its own tokens at a prompt's end only by the pools' letters, and an adapter's have another.

**Fix.** It knows that letter too.

**Test.** `TestAnAdaptersCompletionIsContinued`.

**Cost.** None.
