# X1901: a replacement under the same name let both sides of a split answer a key

**Found by** the check of the newest fixes to keys.

**How it showed.** Most enrolled gates and a router were cut off, and a new machine enrolled under one of their names. 48 of 48 keys got two answers: after 4 s with one gate, and after 146 s with three.

**Cause.** The leader heard gates by name, so the newcomer counted as the old gate.

**Fix.** The earlier roster is [fenced](../fencing-rosters.md) only by the gates at its own addresses, or by its routers. The old address stays in the census meanwhile.
A first fix counted a moved gate as silent while some other was. That missed a site of one gate, and caused [X2101](X2101-moved-gates-get-keys-refused.md).

**Tests.** `TestEveryChangeOfTheGatesInASplitIsGuarded` (`core/attempt` and `control/feed`), and `TestARouterThatHasMissedChangesGetsNoVotesThoughTheNamesAreTheSame`.

**Cost.** A gate that crashes and comes back on another host with no disk counts as retired: for about a second, or for 140 s if a router is silent or has lately restarted.
