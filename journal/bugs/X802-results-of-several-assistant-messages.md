# X802: tool results were put out of order when their calls spanned messages

**Found by** the check of the fixes to dialects and memory.

**How it showed.** After one assistant message that called a, and one that called b and c, the results a, b, c reached the engine as b, c, a.

**Cause.** The fix of R6 knew only the last assistant message's calls, and moved any other result to the end.

**Fix.** Assistant messages in a row are one turn. The result of an earlier turn's unanswered call is never a reason to move anything, and comes first if others must move.

**Test.** `TestEachResultStandsInThePlaceOfItsCall`.

**Cost.** One more look at each message's id, in requests that have tool results.
