# Five goals of speed that 0.8.0 misses

We profiled each once more before the release, for gains that change no decision. **We found none worth its risk, and changed nothing.** Engines are stand-ins or simulated.
[The manual](../docs/performance.md) has the method and the ranges. Profiles are from a busy 8-core host, so only their shares count.

| | 0.7.0 | 0.8.0 | Goal | Over it by |
|---|---|---|---|---|
| [64 small sites](#many-sites), in times the CPU of 8 | 43, on another scenario | 30 | 10 | 3 times |
| [A short request](#a-short-request), ms | 0.89 | 0.97 | 0.4 | 2.4 |
| [A turn of 400 KB](#a-turn-of-400-kb), ms | 5.5 | 4.3 | 2 | 2.2 |
| [An idle gate](#an-idle-gate), ms a second; MB | 8.6; 36 | 9.2; 42 | 5; 30 | 1.8; 1.4 |
| [A command at the last of 12,000 gates](#a-command), s | | 0.25, 0.60 | 0.2 | 1.2 to 3 |

## Many sites

Each site has 16 instances on 4 machines, 2 routers and 15 requests a second, for 100 s. They lie in four areas, one of which is called. Eight take 4.0 s of CPU, and 64 take 120, in one run each.

| Share of 64 sites' CPU | | Grows with |
|---|---|---|
| Answering asks for leases | 30% | Pairs of sites |
| Of that: working out the room for guests; granting; matching the demand | 12; 9; 7% | |
| Planning | 25% | Sites, but for the next row |
| Of that: describing peers, and planning for them | 15% | Pairs |
| Making asks, and taking grants | 6% | Pairs |
| Routers' pings and censuses of peers | 9% | Pairs of routers |
| Requests, reports, engines and collection | About 25% | Sites |

No function has over 4% by itself. Work that grows with sites alone is eight times by itself. So the goal leaves 8 s for 4,032 pairs, which take about 70.
Remembering the room for guests between two asks would give 26 times at best, and each grant changes that room. [Fewer exchanges](a-campus.md#many-sites) are the only way, and they change what a site is granted and when.

## A short request

**It has become about 9% dearer than 0.7.0's,** and an embedding 14%. These are µs a request at 300 a second, with one gate and one thread a node, from about 330 samples each.

| | Router: 0.7.0, 0.8.0 | Gate: 0.7.0, 0.8.0 |
|---|---|---|
| All | 425, 490 | 405, 435 |
| System calls | 100, 80 | 65, 100 |
| The router's decisions | 23, 49 | |
| Encoding messages at the router; reading them at the gate | 19, 31 | 33, 45 |
| Parsing the request | 48, 32 | 43, 37 |

So the likely causes are the search's rounds and a proposal with more fields, though each difference is near the profile's noise. CBOR is a tenth of both nodes, and a codec written by hand might save two thirds of that.
The rest is flat. [Six wake-ups at nginx's price](speed-through-every-interface.md#the-roofline-for-short-requests) are 0.39 ms on this host, which is the whole goal. Only a gate that works before it reserves would have fewer.

## A turn of 400 KB

| Share of both nodes, at 50 a second | |
|---|---|
| System calls | 23% |
| Parsing and checking the prompt: at the router; at the gate | 14; 2% |
| Decrypting | 5% |
| Copying | 5% |
| Waking and scheduling threads | 7% |

That is [the earlier roofline](reading-long-prompts.md#the-roofline), whose options together would save about 0.5 ms. Two hops at nginx's 0.85 ms leave 0.3 for all else.
With separate prefill the first token took 17.9 ms, where [0.6.0 took 14.5](earlier-performance.md#relay-cost-in-060) on another host. 0.7.0's gates did not become ready under today's benchmark with workers, so we cannot say whether that is a loss.

## An idle gate

| Share, from 72 samples in 90 s | |
|---|---|
| Waking, and polling sockets | 18% |
| Reading and answering the routers' pings | About 30% |
| Taking plans, of which half is their signatures | 15% |
| Reading and probing engines | 17% |

This gate is one of two, so it gets half of each router's pings. In a large site it gets few, and [12,000 gates](a-campus-on-separate-machines.md#where-the-time-goes) took 8.3 ms each.
What remains are timers that find dead engines, controllers and machines. [Slowing them](a-campus.md#an-idle-gate) gave 7.3 ms, and delays each of those findings.

Of 42 MB, 12 are the gate's own, and 29 are pages of the program, which has grown. Dropping those pages after the start would lower the figure, and free nothing that the kernel cannot already take back.

## A command

On separate machines [half of the gates had the plan in 74 and 172 ms](a-campus-on-separate-machines.md#where-the-time-goes), and 90% in 91 and 238. The rest is the slowest of 80 hosts, of which some nearly always stall.
In the slower run the leader took 47 ms to make the command durable, and over 100 more passed between its plan and the routers. We did not trace that. The whole path is 2 to 5% of the time until power is down, so we left it.

Three more runs of `bench/controller` measured nothing: their host kept its cores waiting for 190 to 690 s in a minute. One had all gates joined after 23 s, and the others not within the minute.
Reports and a plan for 50,000 instances took 134 ms in the one run of three that ended within our limit of 100 s. Decoding also took 1.3 times as long there as when they took 84 to 96, so the host may explain most of that.
