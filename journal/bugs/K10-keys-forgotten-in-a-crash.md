# K10: a key got a second answer after every node that knew it crashed (partly fixed)

**Found by** the record of clients' requests, and the review of sealing.

**How it showed.** With every node killed and started again, 12 of 12 keys got a second answer.

**Cause.** Seals were kept only in memory.

**Fix.** Registrars keep [a diary](../arbiters-and-diaries.md). A gate that leaves with seals that no other took has the roster name their keys, which are then refused.

Gates that have lost their disks or their power are told from new ones [by their origins](../runs-and-origins.md), and keys that they may have sealed are refused for 2 minutes.

A line that had waited for a slow disk made its diary look restored, which would now refuse keys. Such a write is now dated (`TestALineThatWaitedForASlowDiskLeavesNoGap`).

Controllers that all lose their roster begin a new one, and routers took that for a new site. One that has had the earlier roster now counts its gates as just retired: for 140 s it needs the word of each, and knows which have lost their memory.
If all are there with their diaries, it refuses nothing.

**What remains.** A router that has lost that roster too, beside gates that are empty or silent, holds just what it would in a new site. So any rule that refuses there also refuses every new site's keys for 2 minutes.
That was not built, since it would fail each first use. A router that restarts in those 140 s has saved only the new roster, and is then such a one.

A router and most gates may also go on beyond a split for longer. Only a refusal until an operator retires them would cover that, and only where a router remembers them. The new leader would have to list gates of a roster of any age, which was not tried.

**Tests.** `TestAKeyHasOneAnswerAfterEveryNodeThatKnewItCrashes` and `TestAKeyWhoseSealLeftWithItsGatesIsRefused` (`core/attempt`), and `TestAKeyGetsNoSecondAnswerAfterEveryNodeIsKilled` (`e2e`).
For lost disks, `TestAKeyHasOneAnswerAfterEveryGateThatKnewItLosesItsDisk` (`core/attempt`) and `TestAKeyGetsNoSecondAnswerAfterEveryNodeLosesItsSeals` (`e2e`). For empty controllers, `TestAKeyHasOneAnswerAfterTheControllersStartEmpty` (`core/attempt`) and `TestAKeyGetsNoSecondAnswerAfterOnlyARouterKeepsItsDisk` (`e2e`).
`TestAKeyHasOneAnswerAfterEveryNodeThatKnewItLosesItsDisk` is expected to fail.

**Cost.** Three short writes for each key at each registrar. Callers' keys are refused for 2 minutes after a whole site's hosts reboot, and for 140 s if the controllers start empty while an earlier gate is away or has lost its diary.
