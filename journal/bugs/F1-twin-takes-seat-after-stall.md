# A second gate with the same name took the first one's seat

**Found by** `TestTwinGatesAreNamedAndLeaveTheRosterAlone`, which failed once on overloaded cores.

**How it showed.** With the test's process paused for 0.7 s about once a second, 15 of 25 runs failed, and 14 of 25 on 0.4.0. The roster named the second gate, and the first, which was healthy, got no more work.

**Cause.** A name went to another process as soon as the leader had not heard its holder for 0.6 s, or had not heard it at all. A leader that has stalled, or is new, has heard nobody.
If it read the twin's report first, and revised the roster before it read the other, the twin had the listed address, and with it first claim from then on.

**Fix.** A process moves a gate to another address only once it has held the name through 0.6 s of its own reports. A pause counts as one period, and reports that had queued up count for nothing.
The gate at the listed address takes the name back with its next report, as before.

**Test.** `TestATwinThatIsHeardFirstDoesNotTakeTheSeat`. Under the same pauses, the roster changed in none of 50 runs. In 3 of them the warning about twins had not come after 20 s, since a pause can restart its 2 s.

**Cost.** A gate that comes back under its old name at a new address is seated about 0.6 to 1 s later.
