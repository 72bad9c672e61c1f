# X705: one gate down and one restarted refuses keys for 2 minutes (partly fixed)

**Found by** the check of the fixes to keys.

**How it showed.** Of three gates, one was dead and one was restarted with SIGTERM. Every key was refused for 116 s. A router that started while one gate was down and others were young did the same.

**Cause.** A seal may be at just the silent gate and the restarted one, which had forgotten it.

**Fix.** A gate keeps [a diary](../arbiters-and-diaries.md), and votes after a restart as if there had been none. A router that has had every gate's list tells the gates, so that a later router needs none.

A gate that hands over names the heirs that alone took a seal. If the silent gate is not one, a router does without it.

It remains for a gate that comes back with no diary that it can trust, as after a reboot. The silent gate alone may then have a seal, so no rule can serve the key safely.
Syncing each seal before its vote would cover a reboot, but not a disk that is lost or restored, which looks the same.

It also showed after some clean stops (X3108, found by the second check of the fencing of rosters): a gate that moved under its name, a second replacement, or a router that restarted after the first.
Only a router that had seen a successor join could tell that it had forgotten nothing. [Its origin](../runs-and-origins.md) now shows that to any.

**Tests.** `TestKeysAreServedWithOneGateDownAndOneRestarted`, `TestKeysAreServedWithOneGateDownAndOneReplaced`, `TestKeysAreServedWithOneGateDownAndOneCleanlyMoved`, `TestKeysAreServedWithOneGateDownThroughCleanReplacementsAndARoutersRestart` and `TestANewRouterOfAYoungSiteServesKeysWhileAGateIsDown` (`core/attempt`), and those of `serve/registrar`.
`TestKeysAreServedWithOneGateDownAndOneRebooted` is expected to fail.

**Cost.** In what remains, keys that callers choose get a 503, and their running answers are interrupted. Retiring the dead gate 2 minutes before avoids it.
