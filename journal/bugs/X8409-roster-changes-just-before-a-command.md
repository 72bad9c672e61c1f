# With no meter, a machine that left or joined just before a command added to it

**Found by** the check of cuts and ceilings with no meter, on real processes. All figures are from simulated accelerators.

**How it showed.** A gate stopped seconds before a cut, while another balancer kept its machine busy, and status said `holding` at 24.1 kW for a true 17.1. Before a ceiling, that let it be passed by 11%. A machine that had just been switched on gave 15.8 kW for 8.5. A gate that came back with fewer engines let a feed draw 30.4 kW, under a ceiling of 28.2.

**Cause.** Outside a command a leaver was forgotten, but its work stayed in the past, and a newcomer's idle power was added to the past. Leavers were known only by their gate's name.

**Fix.** A leaver's work goes from the past with it. It is kept aside for 15 minutes, and counts again if a ceiling comes. A newcomer that takes no leaver's place raises no earlier second, except in a site's first 30 s. Engines that a gate drops have left.
Counting every leaver for those 15 minutes was tried first. After a rollout of gates with no common ids, it held a cut of 30 kW at 76.

**Test.** `TestGatesThatLeaveJustBeforeAnUnmeteredCommandAddNothingToIt`, `TestMachinesThatHaveJustJoinedAnUnmeteredSiteRaiseNoEarlierSecond` and `TestEnginesThatAGateDropsStillCountOnItsFeed` fail without the fix. `TestAGateInADroppedOnesSlotIsNotTakenForItsReturn` required that a newcomer raise the baseline, and now that it does not.

**Cost.** A machine that was on before it joined lowers the next 30 s of baselines. One that was switched off deepens a ceiling that comes within 15 minutes. The leader's memory has two more optional fields.
