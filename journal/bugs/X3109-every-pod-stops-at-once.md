# X3109: a stop of every pod at once refuses keys for 15 minutes (partly fixed)

**Found by** the second check of the fencing of rosters.

**How it showed.** Every node got SIGTERM at once, and the gates came back under new names. All keys were refused at 15 s, and half or more until 15 minutes had passed. With fewer new gates than old, it never ended.

**Cause.** No leader heard the gates' last words, so they stayed in the roster as silent registrars. And a new leader that heard under half of the roster dropped none.

**Fix.** A leader that hears every listed router may drop them, which the fence makes safe.

It drops silent enrolled gates after 10 s, if they were half of the site and half as many have joined since. That alone left 150 s of refusals, since the routers had restarted and nobody knew what those gates had sealed.
So a router that stops cleanly leaves its seals to its next run, which reminds the new gates. The same steps then refused none of 48 keys at 15 s, and 48 earlier keys got no second answer.

**What remains.** After a router's crash its seals are unknown, and the 140 s are needed. During a cut, silent gates keep their places, since they may be drawing power.

**Tests.** `TestANewLeaderThatHearsEveryRouterMayDropMostGates`, `TestGatesOfASiteThatWasDeployedAnewDoNotKeepTheirPlaces` and `TestARouterThatStopsCleanlyLeavesItsSealsToItsNextRun` (`control/feed`), and `TestKeysAreServedAfterEveryGateIsReplacedWhileNobodyLeads` (`core/attempt`). `TestKeysAreServedSoonAfterARedeployInWhichNoLeaderHeardTheGatesStop` (`e2e`) has it all.
`TestKeysAreServedAtOnceAfterEveryNodeCrashesAndIsReplaced` is expected to fail.

**Cost.** If those gates were only cut off, their idle power leaves the model after 10 s, and not after 15 minutes. A stopping router writes up to 100,000 seals, which hold no text.
