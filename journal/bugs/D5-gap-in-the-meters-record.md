# Samples that another controller had read were dropped

**Found by** the commands check. The check of the core under faults found a second trigger (X106).

**How it showed.** Two controllers were paused for 15 s in a cut, or only the leader lost its way to the meter. The record had no samples for that time, and the report claimed no delivery.

**Cause.** A leader borrowed samples once in its life, and only from before its own first. The ledger took no row that was older than its newest.

**Fix.** From entry format 5, rows are merged by time, and so are the blocks on disk when they are read. The leader notes for which times each controller has been consulted, and asks it wherever the record has a gap of over 1.6 s. One that is away is asked when it returns.

**Test.** `TestAGapIsFilledFromWhoeverReadTheMeter` in `control/api`, and `TestRowsThatComeLateAreReadInOrderAndOnce` in `control/ledger`.

**Cost.** A new leader reads the last 25 hours of the record once for each controller. Borrowed samples come 2 to 3 s late, and have no verdict.
