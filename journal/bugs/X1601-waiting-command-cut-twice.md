# A command that was first tried during another's release, and waited, was cut twice

**Found by** the check of the fixes to the ledger and to cuts. All figures are from simulated accelerators.

**How it showed.** A cut of 8 kW waited 8 s for a leader, past the end of another's release. Its baseline was 25.1 kW for 33.7.

**Cause.** Its baseline was measured up to its first try, but its predecessor was looked for at the time of recording.

**Fix.** The predecessor is chosen among the commands that ran at the first try too.

**Test.** `TestACommandThatWaitedKeepsTheBaselineOfOneThatRanAtItsFirstTry`.

**Cost.** None.

**A ceiling** still lent its baseline only if it held the site back at the time of recording, so the same happened after one. The loop now remembers the last time for which commands held the site back, also through a change of leader, and goes by the first try. The test is `TestACommandThatWaitedPastACeilingsReleaseKeepsItsBaseline`.
