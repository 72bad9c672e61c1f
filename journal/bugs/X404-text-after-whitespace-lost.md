# An answer that moved after only whitespace lost all its text

**Found by** the failover property test, once it had a model that always thinks: 8 of that kind's 2,000 cases failed.

**How it showed.** The client had a line break and no reasoning. After the failover it got a clean finish, full usage and no text.

**Cause.** After blank text, the gate trusted the engine's labels, since real thinking might follow. This engine labels the rest of any begun message as reasoning.

**Fix.** A chat answer with only whitespace is written afresh, and that whitespace is left out. This was already so if reasoning had come before it.

**Test.** `TestAnAnswerOfOnlyWhitespaceIsWrittenAfresh`.

**Cost.** The whitespace's tokens are made again.
