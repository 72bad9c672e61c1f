# A line above a config's promise disabled its end mark

**Found by** the check of the fixes to the ledger and to cuts.

**How it showed.** With `---` as its first line, a config that had lost its end was read.

**Cause.** The promise was looked for only at the very start of the file.

**Fix.** It counts on any line.

**Test.** `TestAnEndPromiseHoldsBelowOtherLines`.

**Cost.** None.
