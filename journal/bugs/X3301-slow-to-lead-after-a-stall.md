# A command took 6 s after disks had stalled around a handover

- **Found by:** the check of the fix to new leaders, as a lead.
- **How it showed:** All three disks stalled for 7 to 12 s as the leader handed over, and two resumed. On fake time a command then took over 5 s in 3 of 460 runs. On real processes it had in 2 of 11.
- **Cause:** The write that met the stall was taken for the disk's speed until the next probe, 4 s later, and elections were given four times that. Also, a leader waited out four such writes after a handover, even if a heartbeat had called that election off.
- **Fix:** A write that is slow, and over twice as slow as the last, is timed again at once. After 2 s a leader waits only for a successor that has begun a term. The slowest of 330 runs then took 3.0 s.
- **Tests:** `TestAStallThatIsOverIsNotTakenForASlowDisk` and `TestAHandoverThatCameToNothingIsSoonTriedAgain`.
- **Cost:** One more write when a disk turns slow. A hung leader still times its followers only every 2 s.
