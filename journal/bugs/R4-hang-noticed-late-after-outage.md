# A hung router was noticed late after an outage

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** After a 1 s outage and 5 s of tokens, a router hung. The stream stood still for 5 s, against 1.1 s with no outage.

**Cause.** Each fruitless round doubled the watch's period, even a round of refused connections, and the period was fixed for the whole try.

**Fix.** The period never changes. Only timeouts double, only for silence, and they return to normal at the next event or heartbeat. Requests with different timeouts no longer share a probe, so a patient one cannot hold up the others.

**Tests.** `TestAHungRouterIsNoticedAsSoonAfterAnOutage`.

**Cost.** In an outage a router can get up to five probes at once from a client, in place of one.
