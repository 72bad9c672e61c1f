# X3401: a retired router that starts again seals beyond a split (open)

**Found by** the third check of the fencing of rosters, on real processes.

**How it showed.** A router crashed, and its rack, with two of three gates, was cut off. Three gates joined, and the router was retired. It then started again in its rack. From 150 s, 34 to 42 of 48 keys got two answers. If it was not retired, none did.

**Cause.** The retirement [fences](../fencing-rosters.md) the change, but no word of it crosses the split. The router's saved roster lists it, and most of those gates vouch for that roster.

**Why it is open.** Beyond the split, every node sees just what it would if the controllers and the third gate had died, and the router had restarted. There it must serve keys. So a cure has to give up one of the two cases. These were weighed, and none was built:

| Option | Why not |
|---|---|
| A restarted router waits for a leader's plan | A full cure, also of [X3107](X3107-router-with-an-old-disk.md). But each router that restarts in an outage of the controllers would refuse every caller's key |
| So does only one that was down for long | It can be cut off, stopped, retired and started within seconds |
| It needs every gate to vouch | All of them can be beyond the split, and one dead gate would cost what the first option does |
| A retirement fences nothing | A full cure. But keys would be refused for good after [a router and most gates vanish](X3100-keys-wait-for-a-vanished-router.md) |

**Test.** `TestARetiredRouterThatStartsAgainSealsNothingBeyondASplit` is expected to fail.
