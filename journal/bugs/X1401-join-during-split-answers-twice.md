# X1401: a gate that joined during a split let both sides answer a key

**Found by** the check of arbiters and diaries.

**How it showed.** Two gates of three and a router were cut off, and a gate joined on the other side. After 2 minutes, 26 of 48 keys got two answers.

**Cause.** A change of the roster was guarded for 2 minutes, as if nobody could seal by the old one after it. The far side never heard of it.

**Fix.** A change's time begins only once it is [fenced](../fencing-rosters.md). A first fix doubted a join if most gates were silent just then. That missed a split within a second of the join, and took an operator's `retire` as proof that gates had stopped.

**Tests.** `TestEveryChangeOfTheGatesInASplitIsGuarded` (`core/attempt` and `control/feed`), and `TestAKeyHasOneAnswerThroughAnyChangesOfTheGates`.

**Cost.** If most gates die together with a router, callers' own keys are served only once all of those are retired, and 140 s have passed.
