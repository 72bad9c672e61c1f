# X4752: a router's seals lapsed too soon on a host whose clock was ahead

**Found by** reading, and then shown in a test.

**How it showed.** A router stopped cleanly, and its volume moved to a host whose clock was ahead. Its next run dropped the seals early, and still told the leader that it had them all.
Its reminders would then excuse a gate that had vanished, and a repeat of a key that only that gate knew would run again.

**Cause.** An age by the wall clock was taken as sure if it was under the host's uptime. That holds after a reboot, but says nothing on another host.

**Fix.** The router also leaves the site's time, by its last plan. Its next run speaks for those seals only once a plan shows that it has not aged them too much. Otherwise they count as forgotten, as after a crash.

To keep every moved seal for 2 more minutes would be safe too, but would fail keys that had lapsed, after each move.

**Test.** `TestSealsThatMoveToAHostWhoseClockIsAheadCountAsForgotten` (`control/feed`).

**Cost.** Seals that move last 1 s longer. A move to a host that is over 1 s ahead counts as a crash. `runs.bin` has one more field, and one without it counts so too if it moves.
