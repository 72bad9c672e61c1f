# Void reasoning went back to the model

**Found by** the client check.

**How it showed.** After reasoning, a blank line and a failover inside a tool call, both reasoning items were `completed`, and the next prompt had both plans.

**Cause.** The blank line opened a text block, which closed the reasoning before anyone knew that it was void.

**Fix.** Whitespace after reasoning waits for other text, or for the end.

**Test.** `TestReasoningIsVoidEvenAfterItsBlankLine`.

**Cost.** Before a tool call, the event that closes the reasoning comes only with the call.
