# When a router's own network is full

## The problem

On 1,000 machines, 19,446 requests were late through one router whose machine had reached its packet ceiling. They waited before the router saw them, so
[its lag](starvation.md) stayed under 1 ms, it refused nothing, and the gates' late counter read 10.

## Reproducing it

`ebbgate drill host` plays a small site with its busiest router in a network namespace of its own, behind a veth pair. `tc ... tbf mpu 1500` charges every packet alike, which makes a packet ceiling.
That router gets 39 of 80 requests a second, and uncapped it takes in about 10,000 segments a second. Each row is one run of 4,943 requests, with simulated accelerators, on a
32-core machine that other work kept nearly full.

| Capped at 3,000 packets a second | Clients | Version | Late | Its late counter | Refused | Failed | Ran twice |
|---|---|---|---|---|---|---|---|
| All of its links | Stay with their router | Before | 1,144 | | 782 | 210 | 100 |
| | | Refusing by the queue | 25 | 21 | 1,354 | 0 | 0 |
| | | With quicker detection, and gates saving packets | 41 | 1 | 575 | 0 | 63 |
| | | **With the gates' fault below fixed** | 3 | 1 | 564 | 0 | 0 |
| All of its links | `resume` | Before | 5 | | 0 | 0 | 0 |
| | | **After** | 0 | 0 | 0 | 0 | 0 |
| Only the link to clients | `resume` | Before | 215 | | 0 | 0 | 0 |
| | | **After** | 0 | 0 | 0 | 0 | 0 |

Before, the gates' counter read 142, 0 and 0. Our first try, at 6,000 packets, made nobody late: `resume` already left a router whose gates were 40 ms away. The failure needs clients
that cannot leave, or a queue that only the clients' side has. That last case looks most like the large run: 418 ms between client and router, 1 ms in offers.

## What we chose

**Time the gates' replies, and read TCP's round trip only for clients.** Replies are timed anyway, on any system and through any proxy. Clients send nothing that we can time, so there we ask the kernel, for 32 sockets
ten times a second. We did not build retransmit counts, unsent bytes or receive timestamps. The capped link resent almost nothing, and unsent bytes cannot tell a slow reader from a slow path.

**Take the lower quartile of distinct ends.** One gate or one client then moves nothing. A peer with many streams is judged alone and only its own requests are refused; the rest have one voice each.

**Refuse for a queue, but only count distance.** A router that refused for any long round trip would take a whole site down with one longer route. So refusals follow the rise above the usual round trip,
and a delay that holds still for 2 s becomes usual. We considered comparing each router with the site's median, which fails when there is one router or all are full.

**Count lateness at the router.** Only it knows the queue and the client's wait at other routers. The alert and the settlement record now use its count. It is an estimate, and low by a few when requests miss narrowly.

**Let balancers fall back.** A router that failed `/readyz` for being busy would leave none when all are. `/readyz/preferred` is a second check, and both shipped configs go back to the first.

## What failed on the way

- **The quartile alone was too slow.** In `capped-router` at a tenth, in virtual time, the queue outgrew it: 4 and 8 requests were late on two seeds, one waiting 7.7 s. We had also left out
  the replies of gates marked down, which under a sudden cap is all of them. Now those count, five slow ends in a row count at once, and a hold is dropped if the path has since eaten a quarter of its time. None was late on four seeds.
- **Gates took their own wait for a slow engine.** A request that came with little time to spare had its first token, waited a sweep for its second, and was moved. Every one of the moves that we listed had exactly one token.
  Allowing for the sweep left 20 of 63, probably because the simulator also sends tokens 50 ms apart. Allowing 0.1 s more left none.
- **`slow-island` was late through healthy routers,** on 4 of 16 seeds at a tenth (2 before this work). In the case that we traced, the request reached an engine after 0.5 s, which fits three timeouts and a claim. A new request now gives each gate after a
  timeout a quarter of the time left. One seed in 16 still has one late request, sent at the instant of the partition. We did not trace it.

## A queue that the router could not see

`capped-router` at 0.064 of the size still had late first tokens on about one seed in seven. We took it for a control loop that swings, and it does: clients leave on the router's advice, all come back, and take it to 110% of its cap.
But a trace showed why requests were late: the router read a queue of 0 while the true one was 120 ms. With some 25 replies a second, five slow ends seldom fell within 0.3 s, and the quartile of 16 was a second old.

| Change, each on top of the last | Seeds with a late request |
|---|---|
| None | 7 of 60 |
| A longer first wait for a key's homes, which a growing queue had outrun | 12 of 80 |
| Five slow ends in a row count, however long they took to hear | 5 of 80 |
| A growing queue counts as it will be 0.9 s later | 2 of 160 |
| One slow reply sets off more pings | 0 of 158 |
| **Growth counts only from a queue's second tick** | 2 of 200 |

The last gives a little back so that one hiccup of a real host refuses nobody; that is by argument, and has a unit test. Looking ahead without the better measure did not help: 3 of 60 at 0.6 s, and 9 of 60 at 1.2 s.
Nor did the request's own round trip as a floor for its wait. On seeds 1,001 to 1,100, which chose nothing, late seeds fell from 17 to 0, with 355 refusals before and 354 after, none needless.
All of this is in virtual time. The two that remain were 0.05 s late or less.

## What is still broken

- Clients that cannot leave still had 3 late requests of 4,379, in a control loop that swings: the queue peaked at 126 ms.
- When the link shrinks at once, a 429 can take longer than a first token may. At Larkspur's size in virtual time, 15 requests were then refused, and none was late. On real processes at a twenty-fifth, none was either.
- Loss with no queue only points clients elsewhere. We had no way to make a real link lossy, so that is tested only in virtual time and through proxies.
- On a machine with a load average over 100, an uncapped router also said that its network was congested. Gates that wait for CPU, but too briefly to say so, look like a queue.

## The rules in detail, as of 0.6.0

### When a router's network is full

A router watches how far its connections' round trips have risen above their usual value. At 15 ms it fails `/readyz/preferred` and adds the header `Ebbgate-Distant`, so that
[clients and balancers](../docs/clients.md#behind-a-load-balancer) prefer other routers. From 30 to 80 ms it goes from refusing no new requests to refusing all, with the reason `network`. A queue that is growing counts as it will be 0.9 s later.
One that has stood for 3 s is taken to drain over 20 s, so that no wave of new answers fills it again.
A gate that is much further away than the rest is used last, until pings find it near. A steady delay to all counts as distance, and refuses only what could not be on time.

On Linux a gate counts the packets that TCP sends again. If half of its links lose over 0.3%, new requests use it only when others have no room.
If half of a router's links do, it advises clients as above. Either lasts until 15 s after the last such loss.
