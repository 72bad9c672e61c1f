# With tools on offer, a failover in text without spaces stalled

**Found by** the check of the fixes to the request path.

**How it showed.** An engine failed 400 tokens into a CSV table. The client's next token came 8.5 s later, against 0.2 s without tools.

**Cause.** The overlap that R1 brought went back to the last space, however far that was, and all of it was written again in silence.

**Fix.** It goes back to any whitespace within 32 bytes, or else to the last place where a word or number ends, or else by one character. Such a cut may split a token, so the second and third tries look 64 and 128 bytes back for whitespace.

**Tests.** `TestAnOverlapIsShortInAnyText`. The failover property test now has long rows with no whitespace.

**Cost.** A model that will not finish a split token needs more tries, and after three the answer goes on from its end, as when it samples other words.
