# X3109: a stop of every pod at once refuses keys for 15 minutes (partly fixed)

**Found by** the second check of the fencing of rosters.

**How it showed.** Every node got SIGTERM at once, and the gates came back under new names. All keys were refused at 15 s, and half or more until 15 minutes had passed. With fewer new gates than old, it never ended.

**Cause.** No leader heard the gates' last words, so they stayed in the roster as silent registrars. And a new leader that heard under half of the roster dropped none.

**Fix.** A leader that hears every listed router may drop them, which the fence makes safe.

It drops silent enrolled gates after 10 s, if they were half of the site and half as many have joined since. The same steps then refused none of 48 keys at 160 s.

**What remains.** If the routers have restarted in the last 3 minutes, nobody knows what those gates had sealed, so keys are refused for 140 s more. Routers could save their seals as they stop, which was not tried.
During a cut, silent gates keep their places, since they may be drawing power.

**Tests.** `TestANewLeaderThatHearsEveryRouterMayDropMostGates` and `TestGatesOfASiteThatWasDeployedAnewDoNotKeepTheirPlaces` (`control/feed`), and `TestKeysAreServedAfterEveryGateIsReplacedWhileNobodyLeads` (`core/attempt`).
`TestKeysAreServedAtOnceAfterEveryNodeIsReplaced` is expected to fail.

**Cost.** If those gates were only cut off, their idle power leaves the model after 10 s, and not after 15 minutes.
