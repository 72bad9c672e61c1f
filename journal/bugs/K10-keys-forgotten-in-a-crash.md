# K10: a key got a second answer after every node that knew it crashed (partly fixed)

**Found by** the record of clients' requests, and the review of sealing.

**How it showed.** With every node killed and started again, 12 of 12 keys got a second answer.

**Cause.** Seals were kept only in memory.

**Fix.** Registrars keep [a diary](../arbiters-and-diaries.md). A gate that leaves with seals that no other took has the roster name their keys, which are then refused.

Gates that have lost their disks or their power are told from new ones [by their origins](../runs-and-origins.md), and keys that they may have sealed are refused for 2 minutes.

A line that had waited for a slow disk made its diary look restored, which would now refuse keys. Such a write is now dated (`TestALineThatWaitedForASlowDiskLeavesNoGap`).

**What remains.** Controllers that all lose their roster begin a new one. If the gates are empty too, or beyond a split, every node that takes part holds just what it would in a new site.
So any rule that refuses there also refuses every new site's keys: for 2 minutes to cover lost disks, and for good to cover a split.

**Tests.** `TestAKeyHasOneAnswerAfterEveryNodeThatKnewItCrashes` and `TestAKeyWhoseSealLeftWithItsGatesIsRefused` (`core/attempt`), and `TestAKeyGetsNoSecondAnswerAfterEveryNodeIsKilled` (`e2e`).
For lost disks, `TestAKeyHasOneAnswerAfterEveryGateThatKnewItLosesItsDisk` (`core/attempt`) and `TestAKeyGetsNoSecondAnswerAfterEveryNodeLosesItsSeals` (`e2e`). `TestAKeyHasOneAnswerAfterEveryNodeThatKnewItLosesItsDisk` is expected to fail.

**Cost.** Three short writes for each key at each registrar. Callers' keys are refused for 2 minutes after a whole site's hosts reboot.
