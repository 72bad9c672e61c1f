# Members that could not win kept the only one that could from campaigning

- **Found by:** the check of the fixes to elections and the grid.
- **How it showed:** Of five controllers with syncs of 0.5 s, only one reached the others. A command was taken after 15 to 69 s, where it had been 10.
- **Cause:** A member [held back](X101-slow-disks-split-the-vote.md) after every pre-vote that it granted, and the others asked for ever.
- **Fix:** Before it campaigns, a member asks those to which it has granted a pre-vote whether they have begun to write the term. It holds back only if one has.
- **Tried first:** Only the first pre-vote of a term counted. That left one wait of four writes, and the run took 14.6 to 16.5 s. It now takes 9.5. On fake time, with writes of 1 s, 15 of 40 runs took 12 to 16 s; now all of 200 take under 8.
- **Also:** A request for a vote held a member back even after its term had had a leader, so a leader that died soon after its election was replaced up to 30 s late on slow disks. Such a request no longer counts.
- **Tests:** `TestMembersThatCannotWinHoldNobodyBack`, `TestOnlyAPreVoteThatWasGrantedAndLedToATermHoldsAMemberBack` and `TestAMemberDoesNotCampaignWhileAnotherWritesItsTerm`. They replace two tests of the earlier rule.
- **Cost:** One exchange before a campaign, on slow disks. A rival that does not answer within 0.4 s is taken to have lost.
