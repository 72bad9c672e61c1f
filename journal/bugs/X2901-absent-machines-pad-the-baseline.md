# With no meter, a guess at dead machines was claimed as a cut

- **Found by:** tracing the lead that status said `holding` at 7.2 kW for a true 1.9 as a killed gate returned. That run was not kept, so this and [the starting gate's tests](X2304-starting-gate-wakes-its-engines.md) are both likely causes.
- **How it showed:** In the planner's test, 30 of 100 machines died, the leader changed, and a cut of 30 kW followed. Status gave 40 kW for a true 30. When the machines returned, it gave 37 for none.
- **Cause:** A leader takes machines that it has never heard to be as busy as the rest, and a baseline from the model kept that guess. The guess then fell with the rest, or went when they reported.
- **Fix:** A command with such a baseline records how much of it was assumed of absent machines. No fall in that counts toward the cut. Leaving it out of the baseline, [as for hung engines](X2901-hung-engines-pad-the-baseline.md), would deepen the cut even while they stay away.
- **Test:** `TestAGuessAtAbsentMachinesIsNotClaimedAsACut`, `TestASpellInWhichTheLeaderHeardNobodyTakesNothingFromACut`.
- **Cost:** If those machines were really busy, as paused ones are, the cut runs deeper by their share once they return. Only seconds with no meter count, and not those in which the leader heard nobody.
