# X3100: keys wait for a router that has vanished (open)

**Found by** both checks of the fencing of rosters.

**How it shows.** A router and most gates die, and the gates are replaced. Callers' keys are refused until the router's name is retired, and for 140 s more.
If a router has gone in the last 3 minutes, one crashed gate that is replaced under its name also costs the 140 s: 24 of 24 keys on a site of two gates.
Clean stops can do it too, probably as the leader that heard the gates' last words is lost. With controllers restarted, routers given new directories and gates moved, all together and over and over, 399 of 652 clients were refused.

**Cause.** The leader sees just what it would see if those nodes were going on beyond a split. And a seal that the router had won may be at the crashed gate alone.

**Why it is open.** No rule can tell the two apart while routers serve keys with no controller. [The options](../fencing-rosters.md#options) were to refuse keys in every outage of the controllers, or to risk two answers.

A router's clean restart no longer counts as its going, since it [leaves its seals to its next run](X3109-every-pod-stops-at-once.md).

That load still has 386 of 621 refused, with certificate files. With join tokens, as in the chart, none of 994 is. The roster could keep a stopped gate's last word for the next leader.
That was not built: if the gate had run again meanwhile, a stale word would excuse seals that nobody else has.

**Test.** `TestKeysAreServedAfterARouterAndMostGatesHaveVanished` is expected to fail.
