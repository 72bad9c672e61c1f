# A long engine error lost its reason

**Found by** the request-path check, on a mock.

**How it showed.** An engine's 400 with over 2,000 bytes of Chinese arrived with an empty message, two times in three.

**Cause.** The gate cut the message inside a character, and the router could not decode it.

**Fix.** The message is cut at a character. Links also take any bytes in a string now.

**Test.** `TestALongErrorIsCutAtACharacter`.

**Cost.** None.
