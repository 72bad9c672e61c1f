# X705: one gate down and one restarted refuses keys for 2 minutes (partly fixed)

**Found by** the check of the fixes to keys.

**How it showed.** Of three gates, one was dead and one was restarted with SIGTERM. Every key was refused for 116 s. A router that started while one gate was down and others were young did the same.

**Cause.** A seal may be at just the silent gate and the restarted one, which had forgotten it.

**Fix.** A gate keeps [a diary](../arbiters-and-diaries.md), and votes after a restart as if there had been none. A router that has had every gate's list tells the gates, so that a later router needs none.

It remains for a gate that comes back with no diary that it can trust, as after a reboot, and for an enrolled one that is replaced. After a reboot or a crash, the silent gate alone may have a seal, and only a guess could serve the key.
A clean replacement could be excused if its heirs, and every other gate's memory, were proved whole. That was not built.

**Tests.** `TestKeysAreServedWithOneGateDownAndOneRestarted` and `TestANewRouterOfAYoungSiteServesKeysWhileAGateIsDown` (`core/attempt`), and those of `serve/registrar`.
`TestKeysAreServedWithOneGateDownAndOneReplaced` is expected to fail.

**Cost.** In what remains, keys that callers choose get a 503, and their running answers are interrupted. Retiring the dead gate 2 minutes before avoids it.
