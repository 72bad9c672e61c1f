# T6 (open): behind a balancer, an unstreamed request waits for a hung router

**Found by** the project's own tests (`TestAnUnstreamedRequestLeavesAHungRouterBeforeItsBalancerTimesOut`).

**Cause.** Such an answer is silent until it is whole, and the client's probes reach other routers. So the client sees the same as for a long answer.

These were weighed, and none was built:

| Option | Why not |
|---|---|
| Send a copy after 22 s | Every long answer would be uploaded again and take a second place under its key's cap. A private key whose registrars are away would run twice |
| Interim `102` responses as heartbeats | Not every proxy passes them on |
| Send the status early, and then blanks | It is a new protocol, with errors inside a 200. A proxy that buffers would hide the blanks, so their absence is evidence only after the first |
| HAProxy's `on-marked-down shutdown-sessions` | A router that drains, or is only busy, fails the same checks, and would lose its answers |

The third is the way to a fix. Until then, give `connect` and `resume` the routers themselves.
