# One tool call became two

**Found by** the client check, on a mock.

**How it showed.** An engine repeated the name in each piece, and its last piece was empty. On every API the client was told to run the tool twice.

**Cause.** A piece with a name and no id opened a new call as soon as the last was whole.

**Fix.** Under the same labels and name, a call opens only once new arguments begin. A repeated name is also left out, since clients join the pieces of a name.

**Test.** `TestNoCallIsInventedMergedOrPassedOffAsWhole`.

**Cost.** Two calls of one tool with the same labels count as one if the second has no arguments at all. Nothing tells them apart.
