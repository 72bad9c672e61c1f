# After controllers were added, routers refused callers' keys

**Found by** the check of 0.6.0's tools for operators.

**How it showed.** 10 of 10 keys got a 503 once a new controller led the key table.

**Cause.** A router fixed the table's addresses as it started, and followers pass no operation on.

**Fix.** It takes them from each config that it reloads.

**Test.** `TestAClientFollowsAChangeOfControllers`.

**Cost.** None. Status still asks for a restart, which the router's feed needs before it can use the new controllers.
