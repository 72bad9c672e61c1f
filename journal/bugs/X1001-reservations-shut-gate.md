# X1001 and X1003: moved answers' reservations shut a gate to every key

**Found by** the check of the last fixes to keys and memory. X801's fix had caused it.

**How it showed.** After one of two engines died under streams with `logprobs`, another key's 3-token requests all got 429, though the moved answers held under 1 MB. One key's resumed streams did the same with no fault.

**Cause.** X801 let moved answers reserve half as much again as the budget. But small requests were refused as soon as the budget was passed, a test that was meant for bytes that are really held.

**Fix.** A small request is refused only past what moved answers may reserve.

**Test.** `TestWhatMovedAnswersReserveShutsOutNoSmallRequest` (`serve/gate`).

**Cost.** A gate takes small requests until it has counted three quarters of its memory, not half.

**X1003.** What moved answers take past their key's share is now counted in a second budget, so another key's share stays free. New requests may fill the two to thirteen sixteenths of the memory.
The test is `TestOneKeysMovedAnswersLeaveRoomForAnothersLargeRequest`.
