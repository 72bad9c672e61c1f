# X7701: reasoning in the middle of a live call dropped the rest of it

**Found by** the second check of clients and connectors, by reading.

**How it showed.** With `stream_unsafe`, in Messages and Responses, reasoning or a refusal between two pieces of a call ended its block. The later pieces were never sent as deltas, and the stream ended cleanly.

**Cause.** Only text waited for a call's end. `sendCalls` counted the pieces of a shut block as sent.

**Fix.** Reasoning and refusals wait until the call is whole. If anything but whitespace still comes for a shut call, the answer ends in an error.

**Test.** `TestOtherOutputInTheMiddleOfALiveCallWaitsForItsEnd` and `TestALiveCallThatGoesOnAfterItsBlockHasEndedIsAnError` (`dialect`). Both failed without the fix.

**Cost.** Such reasoning comes after the call.
