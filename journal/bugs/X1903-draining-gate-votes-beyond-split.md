# X1903: a draining gate that was cut off left the roster, but voted on beyond the split (open if every gate there drains)

**Found by** the check of the newest fixes to keys.

**How it showed.** One of three enrolled gates drained, and was cut off with a second gate and a router. 48 of 48 keys that were sealed there got a second answer on the other side 105 s later.

**Cause.** A stopping gate left the roster after 3 s of silence. The third gate and the arbiters were then a quorum, while the far router still reached most of its gates.

**Fix.** A silent gate that had not finished draining stays while most gates are silent, unless it is retired.

It still leaves if every silent gate was draining. They start no answer, and a lone gate that is killed as it drains would otherwise get all keys refused until it was retired.
So an answer that runs on there for over 20 s of the split can be its key's second. That was not run on real processes.

**Tests.** `TestADrainingGateThatFallsSilentWithMostOthersStaysInTheRoster`, and for what is left `TestEveryChangeOfTheGatesInASplitIsGuarded`, which is expected to fail (`control/feed`).

**Cost.** A gate that is killed as it drains counts as crashed, if it and other dead gates are then a majority.
