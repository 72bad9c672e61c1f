# Renaming an API key gave its keys second answers

**Found by** the check of 0.6.0's operator's tools.

**How it showed.** A request was repeated across an edit of its API key's `name`, and got another whole answer 3 s after its first.

**Cause.** An idempotency key was hashed with that name.

**Fix.** It is hashed with a scope that the key table keeps for the secret. [The design](../scope-of-a-key.md) says why the secret alone would not do.

**Tests.** `TestACallersKeyKeepsItsAnswerWhenItsAPIKeyIsRenamed`, `TestAnAPIKeyThatIsGivenAnothersNameGetsNoneOfItsAnswers`.

**Cost.** Two records for each API key in use. A router that has had no caller's key of that API key for about a minute asks the table two or three times more before the first token.
