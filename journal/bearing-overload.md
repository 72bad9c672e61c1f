# A router past its capacity

All figures are from `bench/relay`, with stand-in engines, on four cores of a shared AMD EPYC host whose load average was 20 to 80. The router had one core, and the load, a gate and a controller the other three.
The same work took up to a quarter more or less from one minute to the next, so trust the shapes more than the figures. An answer is on time within 1 s, and steps are of 2 s.

```sh
taskset -c 1-3 go run ./bench/relay --machines 1 --gate-threads 1 --threads 1 --relay-cpus 0 --measure 2s --most-conns 2000 \
  --other /abs/ebbgate-0.7.0 --run short/ebbgate,short/ebbgate-other --sweep 3000,9000,9000,12000,12000,1000,1000
```

Add `/h2` for HTTP/2. Long prompts are `--tokens 4 --run agent+whole/ebbgate`, with no limit on connections.

## The problem

Past its capacity 0.7.0 answered almost nobody, and stayed so for seconds after the load fell. A refusal came after the body was parsed. The mean lag took a second to rise.
Each waiting request made a client of HTTP/1.1 dial, and all handshakes ran at once. The router's own lag also passed for a queue in its network.

The goal is 75 and 55% of what 0.7.0 carries, at 1.5 and 2 times the router's own capacity, and to be whole within 2 s of the load falling. **Long prompts meet it. Short ones miss it in most steps here,** and [meet it in five sweeps of six on an idle host](#on-an-idle-host).

| On time a second | 0.7.0 carries; the router now | Offered | 0.7.0 | Now | Of what 0.7.0 carries |
|---|---|---|---|---|---|
| Short, HTTP/1.1, three runs | 4,700; 6,000 | 9,000 | 0–402 | 2,482–3,571 | **53–76%** |
| | | 12,000 | 0 | 1,565–3,230 | **33–69%**, median 50 |
| Short, HTTP/2, three runs | 4,500; 5,000 | 7,500 | 0–500 | 953–4,829 | **21–107%**, median 48 |
| | | 10,000 | 0–31 | 981–3,853 | **22–86%**, median 36 |
| 400 KB, HTTP/1.1, two runs | 310; 500 | 750 | 0–21 | 365–534 | 118–172% |
| | | 1,000 | 0 | 387–518 | 125–167% |
| 400 KB, HTTP/2, two runs | 340; 450 | 750 | 0–75 | 389–429 | 114–126% |
| | | 1,000 | 0 | 324–363 | 95–107% |
| A cold start, short, HTTP/1.1 | | 3,000 | 197–549 | 2,284–2,661 | |

The capacities are from one sweep, in a quicker minute than most of these runs. In every run nothing was refused or late from 2 s after the load fell, where 0.7.0 still refused 38% or more. No request of these runs failed or was reset.
At most 8 short requests a second were late, and 20 long ones, but for 67 in one step as the load fell.

nginx and HAProxy refuse nobody, and on these three cores the load could not fill theirs. In one run each they answered all of a cold start. At 10,000 and 12,000 short requests on HTTP/1.1, nginx answered 9,060 and 10,122, and HAProxy 4,251 and 88.
On HTTP/2 both fell to 2,200 or less, and with 400 KB to between 226 and 558, with 0.5 to 0.9 of their core in use. Those falls are the load's and the engines', which a refusal spares.

## On an idle host

The router had one core of an idle 32-core EPYC, and 16 gates and the load had 28 others. Each release made three sweeps in turn, from 2,000 to 14,000 a second and then 1,000, with `--machines 16 --most-conns 2000`.
The router carries about 4,000 here. 0.7.0 carried 3,720 in one sweep, and had collapsed by 4,000 in the other five, so the shares are of its best.

| Short, on time a second | Offered 4,000 | 6,000 | 8,000 | 12,000 | 1,000, from 2 s after the fall |
|---|---|---|---|---|---|
| 0.7.0, HTTP/1.1 | 3,720; 1,154; 862 | 792; 1,763; 0 | 0; 44; 0 | 0 | 149–231 |
| Now | 3,957; 3,515; 2,902 | 3,698; 2,847; 2,417 | 2,996; 2,515; 1,313 | 707–1,253 | All |
| Of what 0.7.0 carries | | 99; 77; **65%** | 81; 68; **35%** | | |
| 0.7.0, HTTP/2 | 1,007; 794; 1,109 | 225; 0; 65 | 0 | 0 | 100–137 |
| Now | 3,710; 3,930; 3,663 | 3,191; 3,999; 2,872 | 2,692; 2,866; 2,878 | 710–1,421 | All |
| Of what 0.7.0 carries | | 86; 108; 77% | 72; 77; 77% | | |

No request failed, and none was late below 12,000. The sweep that missed was slower from its first step, so it was offered nearer two and three times its capacity. That host had neither nginx nor HAProxy.
Nothing was changed for these figures: the earlier ones were mostly the busy host's. A refusal costs about 65 µs here and an answer 250, so the router is at the roofline below, and only a cheaper refusal would gain more.
A turn of 400 KB took 4.0 to 4.2 ms of CPU in the same runs, against 0.7.0's 5.0 to 5.7.

[The release's sweeps](../docs/performance.md#at-a-routers-limits) add long prompts, nginx and HAProxy, with two sweeps side by side on such a host. 0.7.0 carried about 3,000 short requests there, and once 4,000, and 300 long ones.
Against 3,000, the goals are met in all twelve sweeps. Against that one 4,000, HTTP/1.1 gave 67 to 78% at 5,000 a second, and 62 to 74% at 6,000, which is twice what the router carries.
On HTTP/1.1 the router also refused a fifth to a quarter as the load rose to 3,000, where 0.7.0 answered nearly all in two sweeps of three. We did not trace that; handshakes wait their turn in such a step.

## The roofline

If a refusal costs a share r of an answer, a router offered x times its capacity can answer (1 − rx) / (1 − r) of it. Both goals need r under about 0.3. So a cheaper answer makes them harder, unless refusals get cheaper too.

| Router's CPU near capacity, µs | An answer | A refusal in the handler | r |
|---|---|---|---|
| Short, HTTP/1.1 | 150–180 | About 50, of which the write is 12 | 0.3 |
| Short, HTTP/2 | 170–210 | 75, with every request refused | 0.4 |
| 400 KB, HTTP/1.1, on a slower host | 2,350–2,750 | 574, skipping the body | 0.2 |
| 400 KB, HTTP/2, on that host | 2,700–2,950 | 850–950 | 0.3 |

On that host a refusal after parsing, as in 0.7.0, cost 70 to 85% of an answer. One in the connection's reader, with prepared bytes, cost 35 µs against the handler's 87.

## What is built

1. **Refusal by the headers** (`router/shed.go`), for requests that are plainly new. On HTTP/1.1 a body of up to 1 MiB is skipped, which keeps the connection. Where a class can wait, the body is read for its model, and not parsed.
2. **Lowest priority first** (`strain.Triage`). The share to refuse is laid over the recent mix of priorities, priced by `Content-Length`. It has tests, but no benchmark.
3. **Close samples of the lag** (`strain/surge.go`), every 5 ms once one is long. A lag that the router's own full cores caused is kept out of the mean that refuses, so refusals end with the surge.
4. **Three handshakes in each round of the scheduler** (`node/handshakes.go`), the newest first. A request that has waited half of its first token's time for one is refused.
5. **A bound on the uploads of one connection** of HTTP/2, while the router has no idle time. They wait at the client, in flow control, where no lag shows them.
6. **Writes that come close together share a packet** (`socket/gather.go`), by `MSG_MORE` and a push. net/http writes a reply on HTTP/2 in three pieces. A buffer of our own would have changed what a close and a deadline mean.
7. **Fewer collections when there is much to scan,** as with thousands of connections.
8. **Three times the router's own lag is taken out of round trips** (`reach.networkPartS`).

## Each change by itself

The first trial's build (`105e0ce6`) has a switch for each in `EBBGATE_X`. These are short prompts on HTTP/1.1, on time a second, in two runs on 0.7 of a core.

| Build | Cold start at 1,500 | 4,000 | 5,400 | Refused in the next 2 s, at 1,000 |
|---|---|---|---|---|
| All changes | 1,418, 1,458 | 2,242, 2,875 | 1,952, 2,354 | 66, 16 |
| Refusing after parsing (`late`) | 1,444, 1,460 | 1,183, 1,992 | 38, 862 | 905, 90 |
| Only the mean lag (`nofast`) | 1,427, 1,460 | 2,108, 2,140 | 1,788, 1,889 | 260, 445 |
| Unbounded handshakes (`nopace`) | 481, 692 | 3,014, 2,206 | 2,622, 1,890 | 68, 40 |
| Own lag left in round trips (`blame`) | 1,460, 1,460 | 2,772, 1,933 | 1,672, 2,546 | 78, 115 |
| All, but refusing in the reader (`reader`) | 1,446, 1,430 | **3,414, 3,522** | **3,581, 3,362** | 26, 86 |

Early refusal gives the goodput, the turns give the cold start, and close samples give the recovery. The change to round trips shows no gain above the noise in steps this short, so it rests on its unit test.

| Later change | Load | Without | With |
|---|---|---|---|
| Handshakes by rounds (`0e74a37d`) | A cold start at 3,000 | 0.7.0's 197–549 | 2,063 |
| The bound on uploads, then of 4 MiB | 400 KB on HTTP/2 at 700, two steps | 353, 206, and up to 150 late | 401, 412, and none late |
| | Late a second, 2 to 4 s after that load fell | 312 | 0 |
| The router's own lag kept out of the mean | Short at 8,000, four steps on HTTP/1.1 | 993–3,828 | 1,527–4,243 |
| | On HTTP/2 | 935–2,452 | 2,093–3,588 |
| Gathered writes, with two timers and a goroutine fewer | CPU for a short answer on HTTP/2, side by side | 300, 326 µs | 292, 305 µs |

The collector's pace was not measured by itself. It took 15 to 20% of an overloaded router before, and 1 to 5% in two profiles after.

## Why handshakes go by rounds

The first design (`7ec097d2`) gave handshakes a fifth of the time while the router was behind. Streams on HTTP/1.1 each need a connection, so a jump from 300 to 1,200 a second needs over a third of a core for them.
They waited beside an idle core, were accepted, and up to 222 a second were late. It was taken out again.

A count for each round leaves no core idle: in a router with nothing else to do, rounds take microseconds. `runtime.Gosched` cannot mark a round, since Go runs a goroutine that has yielded before it looks at its sockets. So `socket.Rounds` goes through the poller.
In that jump no stream is late now. But 171 a second were refused in its first 2 s, against 12 by 0.7.0, in one run each.
One, three and six a round gave the same cold start within the noise. Three leaves handshakes about a tenth of an overloaded router.

## What failed

- **Turns alone** (`8ffb23da`) left thousands of accepted connections waiting, and collecting their stacks took a third of the router. A connection that waits now has no goroutine.
- **A yield after each write on HTTP/2** (`1d05aad4`, without `noyield`) was to let frames collect. It made each refusal stay for three rounds, so streams ran out and the client dialled thousands of connections: 19 to 556 answers a second, against 5,500.
- **Growing the handler's stack at once, more garbage for a small heap, and huge pages** (the same commit) each changed a refusal's cost by under 5%, side by side. 1,000 streams a connection showed nothing above the noise.
- **A surge that lasted while any sample was long** was kept alive by collections, and refused 5 to 15% at a third of capacity.
- **Close samples in place of the mean** collapsed in their one run. The mean now stays for a lag that others cause.
- **The first comparisons measured the load generator.** With no limit on connections, its own handshakes filled its cores, even against prepared refusals. Hence `--most-conns`.

A fixed budget of CPU was not built. It cannot see a core that others take, as [starvation](starvation.md) found, and the lag prices work by what it really took.

## What stands in the way

- **net/http's price for a request.** On HTTP/2 about 60% of a refusal is its own: a goroutine, two maps of headers, and three frames that each pass through three goroutines. Our part has no item over 8%.
  A server of our own on `x/net/http2`'s framer might refuse in under 10 µs (assumed), and would also make [heartbeats](quiet-streams.md) nearly free. It would put flow control and the defences against floods in our hands, so it was not built.
  A filter before net/http is no simpler, since it must follow HPACK's table and both windows.
- **On HTTP/1.1 a refusal in the reader** gave half as many answers again (`reader`, above). It needs to know that net/http holds no part of a pipelined request, which no interface tells.
- **Go's client of HTTP/1.1 dials for every request that waits,** and never cancels a dial. A cold start at half of capacity so makes 2,000 handshakes where 200 would do, and 10 to 20% are refused for 2 s.
  With no limit on connections, a cold start at 10,000 a second filled the load's own cores. The router then answered almost nobody for 6 s, and 91 requests a second failed in one step, probably as the lobby closed connections that still waited.
- **Some requests are still parsed before they are refused:** those with a caller's own idempotency key, and those that may wait. Priorities do not order those refusals.
- Refusals by the headers have no class or lengths in the request log.
