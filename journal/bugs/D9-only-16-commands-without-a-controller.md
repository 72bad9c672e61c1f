# D9 (open): with no controller, only the next 16 scheduled commands run

**Found by** the comparison of the documents. The guarantees promised every acknowledged command, and the page on plans only 16.

**How it shows.** With 48 cuts scheduled, a plan carries 16. If every controller stays down past the 16th, the rest are `missed`. For a grid timetable of half hours, that takes an outage of 8 hours.

**Cause.** Each command adds about a dozen layouts to the plan's outline, which goes to every node, and the leader works them all out. `command.MaxAhead` bounds both.

**Not tried.** A larger bound only moves the limit, since 500 may be scheduled. A fix would send the rest as bare levels and times, only when the ledger changes, and have nodes take the nearest layout.

**Test.** `TestEveryScheduledCommandStartsWithNoController` (`core/command`) is expected to fail.
