# A router past its capacity

All figures are from `bench/relay`, with stand-in engines, on a shared AMD EPYC host whose load average was 30 to 120. They are noisy, and most are from two runs of 2 s steps.
The load and two gates had only two cores. So that they could outrun the router, it shared its one core with a busy loop, and got about 0.7 of it.

```sh
taskset -c 8,9 go run ./bench/relay --rounds 2 --machines 2 --gate-threads 1 --threads 1 --relay-cpus 7 --measure 2s \
  --most-conns 1000 --other ebbgate-0.7.0 --run short/ebbgate,short/ebbgate-other --sweep 500,1500,4950,4950,6600,6600,1000,1000
```

Long prompts are `--tokens 4 --run agent+whole/ebbgate`. An answer is on time within 1 s.

## The problem

Past its capacity 0.7.0 answered almost nobody, and stayed so for seconds after the load fell. A refusal came after the body was parsed. The mean lag took a second to rise.
Each waiting request made a client of HTTP/1.1 dial, and all handshakes ran at once. The router's own lag also passed for a queue in its network.

The goal is 75 and 55% of what 0.7.0 carries, at 1.5 and 2 times the router's own capacity, and to be whole within 2 s of the load falling.

## The roofline

If a refusal costs a share r of an answer, a router offered x times its capacity can answer (1 − rx) / (1 − r) of it. Both goals need r under about 0.3.
These costs are from the process's own accounting, on an unshared core, with every request refused.

| Router's CPU, µs | Short, HTTP/1.1 | Short, HTTP/2 | 400 KB, HTTP/1.1 | 400 KB, HTTP/2 |
|---|---|---|---|---|
| An answer, near capacity | 180–200 | 225–255 | 2,350–2,750 | 2,700–2,950 |
| Refused after parsing, as in 0.7.0 | 132, 139 | 199, 200 | 1,906 | 2,419, 2,340 |
| By its headers, leaving the body unread | | | 1,175, with a new connection each time | |
| **By its headers, in the handler** | 87, 87 | 154, 142 | 574, skipping the body | 952, 847 |
| In the connection's reader, with prepared bytes | 35, 37 | | | |

nginx relays a whole short answer in 47 to 98 µs here. The core was partly idle in these runs, which makes each request dearer: under overload a refusal in the handler works out at about 60 µs.
So for short prompts the handler is at or past the limit of 0.3, and the reader is well within it.

## What is built

1. **Refusal by the headers** (`router/shed.go`), for requests that are plainly new. On HTTP/1.1 a body of up to 1 MiB is skipped, which keeps the connection.
2. **Lowest priority first** (`strain.Triage`). The share to refuse is laid over the recent mix of priorities, priced by `Content-Length`. It has tests, but no benchmark.
3. **Close samples of the lag** (`strain/surge.go`), every 5 ms once one is long. They count once the lag has stood for 0.1 s in a process that is itself busy, and can only add to the mean's refusals.
4. **Handshakes that take turns** were built (`node/handshakes.go` at `7ec097d2`), and [taken out again](#why-handshakes-are-not-bounded). They got a fifth of the time while the router was behind, and a crowd stayed in the kernel's backlog. The next table was measured with them.
5. **Three times the router's own lag is taken out of round trips** (`reach.networkPartS`).

| On time a second | 0.7.0 carries | Offered | 0.7.0 | Now | Of what 0.7.0 carries | Goal |
|---|---|---|---|---|---|---|
| Short, HTTP/1.1 | 3,250 | 4,950 | 0–464 | 1,361–2,656 | 42–82% | 75%: missed in 3 steps of 4 |
| | | 6,600 | 0 | 953–2,402 | 29–74% | 55%: met in one run of two |
| Short, HTTP/2 | 2,700 | 4,000 | 88, 384 | 1,929, 2,098 | 71, 78% | 75%: one of two |
| | | 5,400 | 0 | 1,444, 1,772 | 53, 66% | 55%: one of two |
| 400 KB, HTTP/1.1 | 157 | 360–390 | 0 | 214–284 | 136–181% | Met |
| | | 480–520 | 0 | 113–266 | 72–169% | Met |
| 400 KB, HTTP/2 | 144 | 360–390 | 84 | 112–213 | 78–148% | Met, but as many can be late |
| | | 480–520 | 7 | 95–143 | 66–99% | The same |

Long prompts also gain from [quicker reading](reading-long-prompts.md), which raised the capacity to about 240. With the load back down, nothing was refused or late after 2 s, except for 400 KB on HTTP/2. 0.7.0 was still refusing most after 2 s, except twice on short HTTP/1.1.
No request of these runs of the new build ended in a reset. A cold start at 1,500 a second answered all, where 0.7.0 answered 395 and 403. nginx and HAProxy were not past their capacity: both carried 6,600.

## Each change by itself

The trial's build (`105e0ce6`) has a switch for each in `EBBGATE_X`. These are short prompts on HTTP/1.1, on time a second, in two runs.

| Build | Cold start at 1,500 | 4,000 | 5,400 | Refused in the next 2 s, at 1,000 |
|---|---|---|---|---|
| All changes | 1,418, 1,458 | 2,242, 2,875 | 1,952, 2,354 | 66, 16 |
| Refusing after parsing (`late`) | 1,444, 1,460 | 1,183, 1,992 | 38, 862 | 905, 90 |
| Only the mean lag (`nofast`) | 1,427, 1,460 | 2,108, 2,140 | 1,788, 1,889 | 260, 445 |
| Unbounded handshakes (`nopace`) | 481, 692 | 3,014, 2,206 | 2,622, 1,890 | 68, 40 |
| Own lag left in round trips (`blame`) | 1,460, 1,460 | 2,772, 1,933 | 1,672, 2,546 | 78, 115 |
| All, but refusing in the reader (`reader`) | 1,446, 1,430 | **3,414, 3,522** | **3,581, 3,362** | 26, 86 |

Early refusal gives the goodput, the turns give the cold start, and close samples give the recovery. The change to round trips shows no gain above the noise in steps this short, so it rests on its unit test.

## What failed

- **Turns alone** (`8ffb23da`) left thousands of accepted connections waiting, and collecting their stacks took a third of the router. At 4,000 a second from cold, with no limit on connections, it never recovered.
  With the crowd left in the backlog (`c1840d30`) it answered 1,100 to 1,650 after 4 s. nginx did not recover in that test.
- **A surge that lasted while any sample was long** was kept alive by collections, and refused 5 to 15% at a third of capacity.
- **Close samples in place of the mean** collapsed in their one run, perhaps through the load's own fault. Taking the larger of the two is never more lenient than 0.7.0.
- **Ignoring all delay while strained** would have hidden a full network from a router that was barely strained. It was dropped by argument.
- **The first comparisons measured the load generator.** With no limit on connections, its own handshakes filled its two cores, even against prepared refusals. Hence `--most-conns`.

A fixed budget of CPU was not built. It cannot see a core that others take, as [starvation](starvation.md) found, and the lag prices work by what it really took.

## Why handshakes are not bounded

With the turns, streams on new connections of HTTP/1.1 were accepted after their wait, and were then late. A resume or a balancer's probe on a new connection waited too.
These runs are on an idle host, with one core for the router, and a jump from 300 to 1,200 streams a second. Each cell gives the three steps of 3 s.

| Late, a second | Runs |
|---|---|
| 0.7.0 | 0, 0, 4; 0, 0, 0 |
| With the turns | 206, 121, 0; 54, 222, 0; 60, 0, 0; 5, 0, 0 |
| The same build without them | 0, 0, 0; 0, 0, 0 |

Goodput was the same within the noise. A late answer breaks a promise, and a collapsed cold start is no worse than 0.7.0's, so the turns stay out until their wait counts against the first token.

Without the turns, on that idle host, short prompts gave these in three runs of 2 s steps, with at most 1,000 connections. The router is quicker there than in the first table, and the steps go further.

| On time a second | 0.7.0 carries about | Offered | 0.7.0 | Now | Of what 0.7.0 carries |
|---|---|---|---|---|---|
| HTTP/1.1 | 4,500 | 7,500 | 75–1,020 | 2,605–3,109 | 58–69% |
| | | 10,000 | 0 | 1,430–2,617 | 32–58% |
| | | 1,000, just after | 35–503 | 868–1,067 | |
| HTTP/2 | 3,500 | 5,500 | 0–25 | 1,732–3,234 | 49–92% |
| | | 7,500 | 0 | **350–440** | 10–13% |
| | | 1,000, just after 10,000 | 0–4 | **64–230** | |

So the goals are missed for short prompts, and on HTTP/2 a router still collapses at twice its capacity.

## What stands in the way

- **Streams on HTTP/1.1 gain nothing,** and a cold start still collapses, since handshakes are not bounded.
- **Long uploads on one connection of HTTP/2 queue where the lag does not see them,** probably in flow control. Requests are admitted and then wait up to 6.6 s, and the backlog outlasts the load by over 2 s.
- **Some requests are still read before they are refused:** those with a caller's own idempotency key, those of a key that may wait, and all at a site with a class that may wait. Priorities do not order those refusals.
- Refusals by the headers have no class or lengths in the request log.

## The plan

1. Bring back the handshakes' turns. Count a connection's wait in the backlog and for its turn into `UnreadS` of its first request, and refuse one that can no longer be on time. Check it on streams.
2. Refuse in the reader on HTTP/1.1. The trial (`node/reader.go` at `105e0ce6`) checks no key and counts nothing. Let the handler leave the last request's `Authorization`, rank and prepared reply on the connection.
   The reader then refuses a request whose headers came in one read, with the same credential and no header of a repeat, tenant or origin. All else goes to `net/http`. It must still give a request ID, and add to the tally and the log.
3. For HTTP/2, bound the declared bytes that are being uploaded while the process has no idle time. A short refusal there needs a frame-level reader, or a cheaper `net/http`.
4. Look a caller's key up by its header before the body. Move the choice between waiting and refusing with it, when `attempt/acquire` is replaced; `Spec.Screened` is the only tie to that package.
5. Repeat the tables on an idle host with a whole core for the router, four times the cores for the load, and three runs each.
