# X4700: a router that is retired while it still runs can give keys a second answer (open)

**Found by** reading the manual's warning against the promise that a key has one answer.

**How it shows.** A router and most gates go on beyond a split. An operator takes them for dead, and retires the router. From 140 s later, both sides serve callers' keys.
In a history of three gates, 253 repeats in 10 minutes got a second answer. None did before the retirement, or once the split had healed.

**Cause.** The [fence](../fencing-rosters.md) takes the operator's word that the router has stopped.

**No rule fixes it and keeps both of these:**

1. Routers serve callers' keys with every controller down, for as long as that lasts.
2. A site whose routers and gates have died for good can serve callers' keys again.

Take a split with one router and every gate on the far side. That side gets the same messages as in an outage of the controllers, so by 1 it answers any key, for ever.
The near side gets the same messages as if those nodes had died, and the same order from its operator. So by 2 it answers any key too, after some time. No message crosses, so neither can know which keys the other has had.

**Tried,** in the same history:

| Attempt | Second answers | Cost |
|---|---|---|
| The retirement takes effect 140, 300 or 600 s later | 251, 254 and 246 | Nothing lapses in that time: the far gates go on vouching for their roster |
| The same after 300 s, and a router stops 300 s after its last plan | 0 | Gives up 1. In 30 minutes with no controller, 751 of 900 keys were refused. After a true death, keys returned in 464 s, not 164 |

A longer lease spares more outages, and makes each true death cost as much longer. These were not built:

- **Ignore the retirement.** That gives up 2: after [X3100](X3100-keys-wait-for-a-vanished-router.md), keys would be refused for good.
- **With no leader, need every gate's word.** One dead gate would then refuse all keys in an outage, and the split above would still give two answers.
- **Lapse unless the controllers' ports refuse connections.** A firewall refuses too, and a host with no power does not.

The word is needed only for a router whose end [nothing else shows](../runs-and-origins.md#routers). To be sure of it, cut that host's power first.

**Test.** `TestAKeyHasOneAnswerThoughARouterThatStillRunsIsRetired` (`core/attempt`) is expected to fail.
