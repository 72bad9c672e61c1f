# Status named the next command in the last seconds of the one in force

**Found by** a record of status under faults, in 16 readings.

**How it showed.** With two cuts back to back, status gave the second as `shedding` for the last 2 s of the first.

**Cause.** A scheduled cut begins ahead by the time that the whole cut needs, even if the one in force already holds its level. Of two that are as deep, status names the later.

**Fix.** It does not begin ahead while a command in force holds that level until its start. A deeper one still does, and status then rightly says `shedding`.

**Test.** `TestACommandDoesNotBeginAheadOfOneThatHoldsItsLevelUntilThen`.

**Cost.** None.
