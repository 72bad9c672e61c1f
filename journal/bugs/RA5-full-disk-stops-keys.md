# One full disk and a rolling restart stopped all callers' keys

**Found by** the check of 0.6.0's disks.

**How it showed.** 37 of 37 keyed requests got a 503, beside two healthy controllers.

**Cause.** The key table rewrote its file as it opened. On a full disk that failed, so the member never told its position, and the next one to start waited for it.

**Fix.** The first write does that. The table also starts if the ledger on its disk cannot write.

**Test.** `TestAMemberThatStartsOnAFullDiskKeepsNobodyWaiting`.

**Cost.** None.
