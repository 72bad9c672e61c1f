# X1402: retiring the dead gate of two got every caller's key refused

**Found by** the check of arbiters and diaries.

**How it showed.** 80 of 80 new keys got a 503. The first test had heard every vote, even after the poll had closed.

**Cause.** The one gate was a quorum, so the poll closed before the arbiters had spoken for the other.

**Fix.** A lone gate waits for most of its arbiters, for as long as it has any.

**Tests.** `TestTheArbitersOfALoneGateAreHeardAfterIt` (`core/attempt`).

**Cost.** Up to 50 ms for each claim, for some minutes, if the controllers are silent.
