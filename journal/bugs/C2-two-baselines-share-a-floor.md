# With two baselines, a cut paid for other load that had gone before it

**Found by** a review of the fix for ceilings that do not bind. All figures are from simulated accelerators.

**How it showed.** 20 kW of other load went off between two cuts with baselines of their own. The second ran at 54 kW for 30, and status said 34.

**Cause.** Metering counted a fall in other load from one floor, the highest. The second baseline had already lost that load, and it was taken off again.

**Fix.** Metering keeps a floor for each command, and one that keeps another's baseline keeps its floor. Steering, status and the nodes' schedule give back the fall that came before a command's own.
A stored sample has `by_command` where a command's unconfirmed fall differs, so that settlement agrees.

**Tests.** `TestOtherLoadCountsFromEachCutsOwnBaseline` and `TestAFallBeforeACommandsOwnBaselineIsNotTakenOffIt`.
The first once asked for 30 kW, within 4. Its site holds 34.7 with no other load at all, so it now asks for the same run without the fall, within 2.
That alone let any depth pass, so it also has a cap of 38 kW: a lone cut's 36.0, and 2.

**Still open.** `TestACutBesideAnotherIsNotTooDeep` keeps the first bound, and is expected to fail. The cut is about 35 kW, which is [the margin of any small cut](X1004-small-cut-overshoots.md), with or without another beside it.
It was 42.1 if other load rose by 20 kW under the older cut, which had [a cause of its own](X4764-rise-forgotten-while-power-falls.md).

**Cost.** One more field in samples of format 5. While both cuts stand, the offer still leaves that fall out.
