# X403: a request that took down its whole machine still went round the pool

**Found by** the check of the fixes to the request path, trying another case of S2.

**How it showed.** A request killed gate and engine after five tokens, as a host that runs out of memory would. 12 of 12 machines died, and the client was told that it could repeat.

**Cause.** S2's fix counted only dead engines through a few tokens. A link that breaks or falls silent was left out on purpose, since a bad network does that to any request.

**Fix.** A request remembers the gates that it has lost, and counts those that are still down, with its dead engines, toward the same six. A network's fault passes, and a dead machine stays dead.

**Test.** `TestARequestBringsDownAtMostSixMachines` (`core/attempt`).

**Cost.** An innocent answer that loses six machines in a row, each within a minute, ends in `answer_failed`. A machine that is back before the sixth is not counted.
