# Two tool calls became one

**Found by** the client check, on a mock.

**How it showed.** An engine gave two calls one index and no id, and the first had no arguments. The client got one tool with the other's arguments.

**Cause.** A call counted as over only if its arguments ended in `}`.

**Fix.** Another name opens another call, unless the request's tools show it to be the rest of the first. A name that comes in pieces is now joined on every API; it used to keep one piece.

**Test.** `TestNoCallIsInventedMergedOrPassedOffAsWhole`.

**Cost.** None.
