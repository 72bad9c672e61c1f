# X7703: sealed reasoning took a router past its memory

**Found by** the second check of clients and connectors.

**How it showed.** Two requests whose `signature` sealed 12 MB of control characters took a router of 512 MiB to 575.

**Cause.** Each became six bytes of JSON, which were copied several times before the translation's size was checked. Responses' `encrypted_content` and invalid UTF-8 did the same.

**Fix.** Seals are escaped 4 KiB at a time, against one allowance for the request: one and a half times its body, plus 16 KiB. A seal of nothing but newlines fits. Past that the request gets a 413.

**Test.** `TestSealedReasoningComesBackWholeOrIsRejected`, and seals in `TestARequestsMemoryAndTimeGrowNoFasterThanItsSize` (`dialect`). Both failed without the fix.

**Cost.** A request that is mostly hidden reasoning, with over 4,000 control characters in it, can be rejected.
