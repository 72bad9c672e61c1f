# K10: a key got a second answer after every node that knew it crashed (partly fixed)

**Found by** the record of clients' requests, and the review of sealing.

**How it showed.** With every node killed and started again, 12 of 12 keys got a second answer.

**Cause.** Seals were kept only in memory.

**Fix.** Registrars keep [a diary](../arbiters-and-diaries.md). A gate that leaves with seals that no other took has the roster name their keys, which are then refused.

It remains if every node that knew the key also loses its disk, or its power before the seal is synced, which takes 50 ms and the disk's own time. Such a site looks like a new one.
Only a refusal of every key for 2 minutes after each start could cover that, or a sync before each vote for the loss of power.
The controllers' roster could show that the site is not new. But every host of a site that has been switched off starts so too, and a healthy site would then refuse keys for 2 minutes after each such start. That was not built.

Controllers that all lose their roster begin a new one, and know nothing of gates and routers that go on beyond a split.

**Tests.** `TestAKeyHasOneAnswerAfterEveryNodeThatKnewItCrashes` and `TestAKeyWhoseSealLeftWithItsGatesIsRefused` (`core/attempt`), and `TestAKeyGetsNoSecondAnswerAfterEveryNodeIsKilled` (`e2e`).
`TestAKeyHasOneAnswerAfterEveryNodeThatKnewItLosesItsDisk` is expected to fail.

**Cost.** Three short writes for each key at each registrar.
