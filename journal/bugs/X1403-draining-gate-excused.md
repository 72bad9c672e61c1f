# X1403: a gate that fell silent while it drained was excused from the census

**Found by** the check of arbiters and diaries.

**How it showed.** An enrolled gate was stopped, and then cut off or killed. 24 of 24 of its keys got a second answer.

**Cause.** It left the roster after 3 s of silence, as if it had passed its seals on.

**Fix.** Until its hand-over has ended, a stopping gate says that it may have any key. It then counts as retired.

**Tests.** `TestAGateThatHasNotHandedOverMayHaveAnyKey` (`serve/gate`).

**Cost.** Keys that only it could vouch for are refused for 140 s.
