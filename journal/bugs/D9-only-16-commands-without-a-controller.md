# D9: with no controller, only the next 16 scheduled commands ran

**Found by** the comparison of the documents. The guarantees promised every acknowledged command, and the page on plans only 16.

**How it showed.** With 48 cuts scheduled, a plan carried 16. If every controller stayed down past the 16th, the rest were `missed`. For a grid timetable of half hours, that took an outage of 8 hours.

**Cause.** Each command adds about a dozen layouts to the plan's outline, which goes to every node, and the leader works them all out. `command.MaxAhead` bounds both.

**Fix.** The schedule has a tail, `plan.Later`, which takes over at the 17th start. Its commands are played out a few at a time, with four layouts each and not a dozen. They share at most 16 levels, each taking the next one down, and times are sent as steps, which pack well.
Sending the tail only when the ledger changes was rejected: a node that restarts gets its plan from a gate, and would lack it.

**Tests.** `TestEveryScheduledCommandStartsWithNoController` (`core/loop`), those of `core/command/later_test.go`, and `TestACutFarDownTheScheduleIsDeliveredWithNoController` (`lab/virtual`).
On simulated accelerators a cut of 110 kW held 108 to 111 as the 17th command, and 107 to 108 as the 16th, on three seeds. On real processes, with 497 scheduled and a router restarted, the 17th held 7.0 kW of 6 and was recorded as `completed`.

**Cost.** None with 16 or fewer. With 500 in a timetable a packed plan grows from 2 kB to 9; by rows and not columns it was 28. The leader spends 13 ms on the tail every 5 s and at each change, or 125 ms if all overlap and have ramps. With over 16 levels some cuts run deeper than asked, and beyond 48 commands at once, later ones lose their ramps.
