# Hung or frozen machines counted as idle on a feed, once their gate had gone, or under a new leader

**Found by** the check of cuts and ceilings with no meter, on real processes. All figures are from simulated accelerators.

**How it showed.** A feed drew 34.2 kW under a ceiling of 28.3, and status said 26.4. After a hung machine was retired, status said `holding` at 25.9 kW for a true 19.2. After a change of leader beside a frozen one, it said 26.6 for 21.2.

**Cause.** Only the pool's own sum knew that [a hung engine may spin](X2303-hung-engines-counted-as-idle.md). Feeds, silent machines and leavers went by its load, which is none. A new leader took a machine that it had never heard to be like the rest, which the cut had emptied.

**Fix.** `heardW` gives an instance's power for all four. A machine that has never been heard counts as busy on its feed, and at a site that is held back with no meter, once most others are heard. The three cases now give 27.7 kW for 27.9, 19.8 for 20.8, and 17.4 for 19.5.

**Test.** `TestHungEnginesCountOnTheirFeed` and `TestMachinesThatStayBusyOutOfSightAddNothingToAnUnmeteredCut`, which fail without the fix.

**Cost.** With no meter, a dead machine that a new leader never hears makes a cut deeper by what it would draw if busy.

## A gate that restarts beside them

The check of that fix found one more case. A gate that starts in a cut puts off its tests, so it reported hung engines as up and idle, and status said `holding` at 25.9 kW for a true 19.1.
Gates now report that an engine is untested. It then counts as busy if its sensors read so or, with none, if it hung for 3 s under a gate of that name. A first probe that stalls counts as a hang. Status now gives 18.5 kW for a true 18.6 to 19.4.
A canary at each start would need no memory, but would wake every engine of a gate that restarts in a cut. The same test has two more cases.

Reports gain key 42.

## A new leader beside that gate

Only the leader knew of the earlier hang, so with no sensors its successor gave 73.7 kW for a true 63.4. Lasting hangs are now in the leader's memory, and count however old that is. The same test has three more cases, each seen to fail without the fix.

**Left.** With no sensors, nothing shows such an engine if the leader has no memory at all, or if the gate is of 0.6.0 or has a new name.
