# X210: the request log had no row for a request that was refused before it was read

**Found by** the check of clients and connectors.

**How it showed.** Four of a capped key's six requests got a 429, and the log had two rows.

**Cause.** A router applies its own count of the cap, and its memory budget, before it reads a body. Only a request that had been read was logged.

**Fix.** Such a request gets a row with its key and the reason, and no class or lengths. A replay skips it, since nothing says what work it was.

**Test.** `TestARequestThatIsRefusedUnreadHasARow`, `TestARequestThatWasNeverReadIsNotReplayed`.

**Cost.** A program that reads the log now meets rows with an empty class.
