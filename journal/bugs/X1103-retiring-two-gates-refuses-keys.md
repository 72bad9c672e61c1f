# X1103: retiring two healthy gates in turn got keys refused for 2 minutes

**Found by** the check of the core.

**How it showed.** Two of eight gates were retired and stopped, 10 s apart. On a site 125 s old, 200 of 200 new keys got a 503.

**Cause.** The second retirement made the first gate's list too old. And a gate whose join was still listed was dated by the latest change of any gate.

**Fix.** A list from after a gate's departure is final. The model showed that this gave a second answer if a router with an old roster then passed that gate a seal, so gates now refuse those.
A registrar that would be one in every recent roster is dated by its own join.

**Tests.** `TestRetiringHealthyGatesInTurnRefusesNoKey` and `TestOldJoinsThatAreStillListedUnseatNobody` (`core/attempt`).

**Cost.** None.
