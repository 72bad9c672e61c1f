# Members that could not win kept the only one that could from campaigning

- **Found by:** the check of the fixes to elections and the grid.
- **How it showed:** Of five controllers with syncs of 0.5 s, only one reached the others. A command was taken after 15 to 69 s, where it had been 10.
- **Cause:** A member [held back](X101-slow-disks-split-the-vote.md) after every pre-vote that it granted, and the others asked for ever.
- **Fix:** Only the first of a term counts.
- **Test:** `TestMembersThatCannotWinHoldAnotherBackOnceInATerm`.
- **Cost:** One such wait of four writes remains: the same run takes 14.6 to 16.5 s. A member cannot know whether the first to ask will win.
