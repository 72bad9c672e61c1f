# With no meter, a machine that left or joined just before a command added to it

**Found by** the check of cuts and ceilings with no meter, on real processes. All figures are from simulated accelerators.

**How it showed.** A gate stopped seconds before a cut, while another balancer kept its machine busy, and status said `holding` at 24.1 kW for a true 17.1. Before a ceiling, that let it be passed by 11%. A machine that had just been switched on gave 15.8 kW for 8.5. A gate that came back with fewer engines let a feed draw 30.4 kW, under a ceiling of 28.2.

**Cause.** Outside a command a leaver was forgotten, but its work stayed in the past, and a newcomer's idle power was added to the past. Leavers were known only by their gate's name.

**Fix.** A leaver's work goes from the past with it. It is kept aside for 15 minutes, and counts toward a ceiling or a standing limit. Each past second has the lesser of its own fleet and the present one, except in a site's first 30 s and for a gate that is back within 15 s. Engines that a gate drops have left.
Counting every leaver for those 15 minutes was tried first. After a rollout of gates with no common ids, it held a cut of 30 kW at 76.

**Test.** `TestGatesThatLeaveJustBeforeAnUnmeteredCommandAddNothingToIt`, `TestMachinesThatHaveJustJoinedAnUnmeteredSiteRaiseNoEarlierSecond` and `TestEnginesThatAGateDropsStillCountOnItsFeed` fail without the fix. `TestAGateInADroppedOnesSlotIsNotTakenForItsReturn` required that a newcomer raise the baseline, and now that it does not.

**Cost.** A machine that was on before it joined lowers the next 30 s of baselines. One that was switched off deepens a ceiling that comes within 15 minutes. The leader's memory has one more optional field.

## What its first form got wrong

Its check found four cases. `TestAnUnmeteredBaselineHasOnlyTheMachinesThatWereThereAndStillAre`, `TestMachinesThatLeftCountUnderALimitThatIsThenSet` and `TestASlackCeilingCountsNoEarlierLeaverAgainstACut` cover them, and each case passes on real processes.

| Case | Effect | Cause |
|---|---|---|
| A machine that had been off for minutes came back | A baseline of 74.6 kW for 63.5 | It was taken to have stayed on |
| Machines were replaced in turn | 69.7 kW for 83 | Each newcomer was taken out of the past, and no leaver gave that back |
| A standing limit was set after a gate had left | 76.5 kW were drawn under 68 | Only a command brought a leaver back |
| A slack ceiling came in a cut | The cut was given as 7 kW for 27.6 | The leaver went back into the site's power. It now comes off the ceiling alone |

Gates that overlap in a rollout [still count twice](X9401-overlapping-gates-count-twice.md) under a ceiling.
