# X4102: with no meter, a renamed gate counted twice for a ceiling's life

- **Found by:** the check of the fixes to status. [The fix for X2903](X2903-replacement-adds-no-power.md) brought it to ceilings that do not bind.
- **How it showed:** Two gates crashed, and came back under new names before the old ones were retired. Status gave 53.6 kW for a simulated 37.5.
- **Cause:** The roster listed both for a while, and under a command the floor never falls.
- **Fix:** A gate that has stopped reporting adds nothing to the floor if a later one has its address or its hardware. If the new one joined while the old one still ran, what it added comes off when that stops.
- **Test:** `TestAGateThatReturnsUnderANewNameCountsOnceThoughItsOldOneIsStillListed`, `TestOneOfTwoLikePodsThatStopsInACommandStillCounts`.
- **Cost:** Two pods on one host can look alike. So two such gates count twice while both report, and if the second joined under the command, the first is left out once it stops. [X4403](X4403-overlapping-gates-pad-the-baseline.md) ends that for gates in one network namespace.
