# X1903: a draining gate that was cut off left the roster, but voted on beyond the split

**Found by** the check of the newest fixes to keys.

**How it showed.** One of three enrolled gates drained, and was cut off with a second gate and a router. 48 of 48 keys that were sealed there got a second answer on the other side 105 s later.

**Cause.** A stopping gate left the roster after 3 s of silence. The third gate and the arbiters were then a quorum, while the far router still reached most of its gates.

**Fix.** It still leaves, but stays in the census until 140 s after that change is [fenced](../fencing-rosters.md). A first fix kept it in the roster while most gates were silent, which missed a split in which they all drained.

**Test.** `TestEveryChangeOfTheGatesInASplitIsGuarded` (`core/attempt` and `control/feed`).

**Cost.** That of [X1401](X1401-join-during-split-answers-twice.md).
