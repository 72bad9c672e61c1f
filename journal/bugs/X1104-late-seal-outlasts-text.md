# X1104: a late seal outlasted its text

**Found by** reading the fix of X708, and the check of the core.

**How it showed.** An answer that nobody read to its end was sealed by its first repeat. From 2 minutes after its end until 2 minutes after that repeat, its key got `answer_failed`. A slow reader did the same.

**Cause.** The text was kept from the run's end, and the seal from the reader's.

**Fix.** A reader that wins a seal already tells the run's gate, which now keeps the text for as long.

**Tests.** `TestAnAnswerIsKeptForAsLongAsItsSeal` (`serve/gate`).

**Cost.** Such a text is kept for up to 2 minutes more.
