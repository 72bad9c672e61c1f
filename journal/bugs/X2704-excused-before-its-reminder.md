# X2704: a replaced gate was excused before its seals had reached its successor

**Found by** the check of the fencing of rosters.

**How it showed.** A gate was replaced under its name in a split. As that healed, 5 to 44 keys got a second answer, and 352 of 500 if one router could not reach the successor.

**Cause.** The old address left the census once every router had the change. Their reminders had yet to arrive.

**Fix.** Each router reports when it owes no reminder, and the leader waits for that.

**Test.** `TestAReplacedGateIsNotExcusedUntilEveryRouterHasRemindedItsSuccessor` (`core/attempt`).

**Cost.** Keys are refused for up to a second longer after such a replacement, and for up to 140 s if a new registrar is out of some router's reach.
