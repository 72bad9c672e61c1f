# A stand-in's early start was forgotten, so the cut was asked twice

**Found by** the check of commands and the ledger. All figures are from simulated accelerators.

**How it showed.** A stand-in began a ramped cut of 12 kW ahead of its start. When a leader returned, it took a new baseline of 71 kW in place of 80.7.

**Cause.** Gates told only that a command had started, so the leader dated that at the command's own start, and dropped it if that was still ahead.

**Fix.** A start in a plan says how far ahead of the command's own it was (`AheadS`), and is recorded at that time.

**Test.** `TestAStandInsEarlyStartIsRecordedWithItsTimeAndBaseline`.

**Cost.** One more field in a plan's schedule.
