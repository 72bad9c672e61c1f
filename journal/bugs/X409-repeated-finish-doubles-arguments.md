# A repeated finish reason gave the arguments `{}{}`

**Found by** the check of the fixes to the request path, on a mock.

**How it showed.** An engine streamed only a call's name, and then its finish reason twice.

**Cause.** The choice's calls were judged, and completed, at each finish reason.

**Fix.** They are judged once. A reason that was changed to `length` is changed in each repeat too. Dropping the repeat's reason was tried first, but OpenAI's Go client then keeps the empty one.

**Test.** `TestARepeatedFinishReasonChangesNothing`.

**Cost.** None.
