# With two baselines, a cut paid for other load that had gone before it

**Found by** a review of the fix for ceilings that do not bind. All figures are from simulated accelerators.

**How it showed.** 20 kW of other load went off between two cuts with baselines of their own. The second ran at 54 kW for 30, and status said 34.

**Cause.** Metering counted a fall in other load from one floor, the highest. The second baseline had already lost that load, and it was taken off again.

**Fix.** Metering keeps a floor for each command, and one that keeps another's baseline keeps its floor. Steering, status and the nodes' schedule give back the fall that came before a command's own.
A stored sample has `by_command` where a command's unconfirmed fall differs, so that settlement agrees.

**Tests.** `TestOtherLoadCountsFromEachCutsOwnBaseline` and `TestAFallBeforeACommandsOwnBaselineIsNotTakenOffIt`.
The first once asked for 30 kW, within 4. Its site holds 34.7 with no other load at all, so it now asks for the same run without the fall, within 2.
That alone let any depth pass, so it also has a cap of 38 kW: a lone cut's 36.0, and 2.

**Still open.** `TestACutBesideAnotherIsNotTooDeep` keeps the first bound, and is expected to fail. The cut is 34.8 kW, and 42.1 if other load rose by 20 kW under the older cut, which is over the cap too.
The 42.1 is the same with no fall, and is 40.9 a minute later. The 35 is [the margin of any small cut](X1004-small-cut-overshoots.md), with or without another beside it.
The rest comes from that test's fleet, whose answers all last 5 s. Making up for the rise sets it swinging by 20 kW, which the forecast takes for noise for some minutes, and the margin grows with it.
Treating the rise as a new shed did not help, since the swings come after the cut has arrived, and nothing else tells them from bursts. With the simulator's answers, the same rise leaves a cut of 30 kW at 37.5, against 37.8 without it, on six seeds.

**Cost.** One more field in samples of format 5. While both cuts stand, the offer still leaves that fall out.
