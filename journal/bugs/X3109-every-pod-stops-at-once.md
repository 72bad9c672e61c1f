# X3109: a stop of every pod at once refuses keys for 15 minutes (partly fixed)

**Found by** the second check of the fencing of rosters.

**How it showed.** Every node got SIGTERM at once, and the gates came back under new names. All keys were refused at 15 s, and half or more until 15 minutes had passed. With fewer new gates than old, it never ended.

**Cause.** No leader heard the gates' last words, so they stayed in the roster as silent registrars. And a new leader that heard under half of the roster dropped none.

**Fix.** A leader that hears every listed router may drop them, which the fence makes safe.

The 15 minutes remain: that is how long a rebooting machine keeps its place. Gates could leave their last words with routers, which was not tried. Retiring the old names, or stopping the gates first, avoids it.

**Tests.** `TestANewLeaderThatHearsEveryRouterMayDropMostGates` (`control/feed`). `TestKeysAreServedAfterEveryGateIsReplacedWhileNobodyLeads` is expected to fail.
