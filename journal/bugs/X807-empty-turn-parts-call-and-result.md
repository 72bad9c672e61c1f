# X807: an empty turn stood between a call and its result

**Found by** the check of the fixes to dialects and memory.

**How it showed.** In Messages, an empty user's turn before the one with the result reached the engine between the call and the result.

**Cause.** The fix of R9 keeps an empty turn after the assistant's, so that the latter is not taken for a prefill.

**Fix.** A result drops an empty user's turn just before it. A last empty turn is still kept.

**Test.** `TestAnEmptyTurnDoesNotPartAResultFromItsCall`.

**Cost.** None.
