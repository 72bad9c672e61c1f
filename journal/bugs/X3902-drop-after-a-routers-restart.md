# X3902: a gate that was dropped after a router's restart got every key refused

**Found by** the check of the fixes to keys, on real processes. It came with the fix to [X3109](X3109-every-pod-stops-at-once.md).

**How it showed.** A router was restarted cleanly. One of two enrolled gates then crashed, and was replaced. Keys were served for 10 s, and then refused for 130 s.

**Cause.** A router that restarts within 0.6 s was taken for its own twin, so the roster said that seals might be forgotten. Or, just before its first plan, it got a pass from another, whose reminders then counted for nothing. A dropped gate must then answer each census, which a silent member need not.

**Fix.** A run that knows the name's holder to have ended is no twin, and a router that has a leader signs no pass. And while seals may be forgotten, gates are dropped early only if over half are silent, when most keys are refused anyway.

**Tests.** `TestARouterThatHasALeaderSignsNoPass` (`core/attempt`), `TestNothingIsForgottenWithARunWhoseSealsAnotherHas` and `TestGatesOfASiteThatWasDeployedAnewDoNotKeepTheirPlaces` (`control/feed`).

**Cost.** If exactly half are replaced just after a router's crash, they may keep their places for 15 minutes.
