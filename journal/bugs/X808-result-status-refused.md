# X808: a Responses result with the status `success` got a 400

**Found by** the check of the fixes to dialects and memory.

**How it showed.** Results with a `status` of `success`, `error` or the empty string, which 0.4.0 took, were rejected.

**Cause.** The fix of R6 allowed only the API's own four words.

**Fix.** Any string is taken. Plain words for success and failure mean `completed` and `failed`, and any other is quoted to the model before the result.

**Test.** `TestAResultMayHaveAStatusOfItsClientsOwn`.

**Cost.** A `status` that is neither a string nor null still gets a 400.
