# T6 (open): behind a balancer, an unstreamed request waits for a hung router

**Found by** the project's own tests (`TestAnUnstreamedRequestLeavesAHungRouterBeforeItsBalancerTimesOut`).

**Cause.** Such an answer is silent until it is whole, and the client's probes reach other routers. So the client sees the same as for a long answer.

**Tried.** A router sent `102 Processing` each half second to a client that names its tries, and `resume` left it once those had begun and then stopped ("Try interim responses as an unstreamed answer's heartbeats").
These are answers of 3 s through `connect` and the shipped configs, on two routers of which one is paused:

| Case | Before | With heartbeats |
|---|---|---|
| HAProxy 2.6 or nginx 1.22, paused in mid-answer | 4 of 8 had no answer in 15 s | All whole, within 6.5 s |
| HAProxy, paused just before the request | 2 of 4 had none | The same, since no first heartbeat came |
| nginx with HTTP/2, curl and **no fault** | 3 of 3 whole | 3 of 3 end in a protocol error |
| Python's `http.client` behind `connect`, and no fault | Whole | Takes the 102 for the reply. `connect` could filter that |

nginx takes a 102 for the final status, and on HTTP/1.1 the answer gets through only as that response's body. Neither end knows which proxies lie between, so the change trades a late answer after a fault for a failed one with none. It was reverted.

These were only weighed:

| Option | Why not |
|---|---|
| Send a copy after 22 s | Every long answer would be uploaded again and take a second place under its key's cap. A private key whose registrars are away would run twice |
| Send the status early, and then blanks | It is a new protocol, with errors inside a 200. A proxy that buffers would hide the blanks, so their absence is evidence only after the first |
| HAProxy's `on-marked-down shutdown-sessions` | A router that drains, or is only busy, fails the same checks, and would lose its answers |

The second is the way to a fix, though it too would miss a router that has hung before the request. Until then, give `connect` and `resume` the routers themselves.
