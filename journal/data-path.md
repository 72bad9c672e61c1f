# Counting the gates

**Partly superseded** by [standard-http2](standard-http2.md). The routers' own HTTP/2 server was deleted.

The first sections are of 0.3.0. [The second round](#the-second-round) is today's design, and [a third](waking-up.md) looked for what is left.

## The problem

[The router was cheap, and the gates were not](relay.md#what-we-got-wrong). With clients on TLS, a token cost 10 µs at the router and 57 at the gates: 15 thousand per CPU-second,
against nginx's 39. On 1,000 machines the busiest router also reached its packet ceiling. The target was the better peer's figure with the gates counted, and the goal twice that.
**We did not reach the target:** the ratio went from 0.38 to between 0.67 and 0.97, by sitting. Engines here are stand-ins or simulated.

Every figure is from a 32-core machine with a load of 35 to 160 from other work. One binary gave 47 and, a quarter of an hour later, 27. So compare only within a row.

## The roofline

No token may wait over 50 ms, so each stream needs a read at its gate and a write at its router 21 times a second, for 3.3 tokens. A gate's round has 66 tokens.
The unit costs are from `perf`, on the first version with sweeps; a loopback write includes the receiver's half of the kernel's work.

| For each | Work | µs | µs a token |
|---|---|---|---|
| Stream and round | A read from the engine, with its acknowledgement | 5.4 | 1.6 |
| | A write to the client | 9.0 | 2.7 |
| Gate and round | A write on the link, and a wake-up at each end | 41 + 2 × 29 | 1.5 |
| Token | Reading its event; three passes of AES | 0.9; about 0.4 | 1.3 |

That is 7 µs, against 18 to 32 for a peer's read, record and write of each token. Our best run took 18.7, and the last sitting 32. The profile is now flat: about half of a gate is the sweep,
where most samples are the first touch of an object, since each of 100 processes wakes with cold caches. A gate with two streams still takes 11 ms a second, for plans, reports, probes and waking.

## What was tried

Rows with a range are three alternating runs, and the others single runs. µs a token at the gates.

| Change | Before | After | |
|---|---|---|---|
| Sweep all sockets on one timer, with one write for each link; compare each event with the last | 57 | 18 | Kept. Comparing took an event from about 2.4 µs to 0.9 |
| The kernel's timers on one grid instead of Go's; no scheduler calls on the feed | 18.7 | 14.3 | Kept. Go's monitor thread had been 24% of a gate, and was then 6% |
| One thread until the gate uses a fifth of a core | 21.0 | 14.3 | Kept. These are 16 threads against 1. The benchmark had given gates one, which flattered them |
| A goroutine for each stream, instead of a coroutine | 15.8 (15.2 to 16.0) | 16.5 (15.5 to 19.3) | Not taken, though the ranges overlap: `bench/relay/goroutines.patch` at 3f80723 |
| Three tokens an event, by vLLM's `stream_interval` (`--run gathered/ebbgate`) | 21.1 (20.3 to 23.0) | 18.7 (18.5 to 19.9) | Not taken. A count cannot change in mid-answer, so it would hold tokens when steps slow down. It doubles nginx's speed |
| Three sweeps' wait under pressure | 19.2 (19.1 to 19.7) | 15.8 (15.2 to 16.2) | Kept. The router's packets a token fell from 0.66 to 0.28, and at two streams a link from 0.90 to 0.36 |

A sweep keeps net/http: the connection beneath it yields to the sweeper where it would have read. `SO_RCVLOWAT` stops arriving tokens from waking the process. Credits now wait
for a pulse, instead of taking a packet each 80 tokens; we did not measure that alone. The price is that an answer's end also waits for a sweep, 24 ms on average.

The first sweep throttled an engine that sent megabytes, to a socket's buffer each round. Two tests caught it, and a stream with a backlog now leaves the sweep for a second.

**Fewer gates for each router.** With 250 instead of 1,000, in the virtual drill at full size and one seed, nobody was late. The offer fell from 1,650 to 1,629 kW on `larkspur-peak`,
and from 1,133 to 1,120 on `production`, where t90 for 1,200 kW rose from 11.1 s to 11.8. Pressure alone more than halves the packets, so we kept the 1%.

**Not built.** Sweeping all gates at the same instants would batch the router's work, but by our estimate put 8 ms bursts in front of first tokens. Putting the sweep on the other timers'
grid would save a quarter of a gate's wake-ups, but the lag sample would then time the sweep. `proxy_buffering` gave nginx 64 instead of 39, with first tokens after 1.3 s, so the peer runs without it.

## Sweeps as evidence

We assumed that the account could take tokens late, as it took them in the virtual drill. Modelling the wait there, by telling it of fewer tokens than had been made, broke a rule in 6 of 24
seeds of `overload`, against none. That model was wrong: a real sweep gives true counts for its own time. The late end broke none of 24, with or without stale slack. The drill now models the late end;
it has no pressure, so the longer wait is not in it.

But that showed how little noise the estimate of speed can bear, so we fed it an exact engine through sweeps, and found two real faults:

| Worst slowdown believed | Read at once | Each 48 ms | Each 144 ms | Both, after the fix |
|---|---|---|---|---|
| Prompts of 9,000 tokens | 1.04 | 1.85 | 1.66 | 1.04 |
| Answers of 10 tokens | 1.03 | 1.19 | 1.64 | 1.04 |

A report that fell between a long prompt's first token and the next sweep saw the prompt's time without its credit. And a short answer's wait for its last sweep counted as work.
A third was found later, by a drill: a gate took the wait for a slow engine, and moved an answer that had little slack.

## The last sitting

Medians of three alternating runs, with ranges. At the full load a token took 12.4 µs at the router and 19.9 at the gates, against 21.7 at nginx.
Thousands of tokens per CPU-second, gates included, with `--machines 25 --rate 69`. That is a quarter of the load in [the manual](../docs/performance.md#relay-cost), and the same for each gate.

| Traffic, as in `--run` | nginx | HAProxy | Ebbgate | Its first token p99, ms |
|---|---|---|---|---|
| `stream/RELAY` | 31 (25 to 32) | 32 (26 to 35) | 30 (28 to 31) | 16 |
| The same for release 0.2.0 (`--other FILE`, `stream/ebbgate-other`) | | | 7 | 20 |
| With idempotency keys: `keyed/RELAY` | | | 28 (27 to 28) | 26 |
| HTTP/2: `stream/RELAY/h2` | 62 (31 to 67) | 49 (36 to 66) | 23 (22 to 23) | 18 |
| 100 KB prompts: `long/RELAY` | 26 (25 to 38) | 34 (30 to 41) | 26 (25 to 26) | 27, and 22 with no relay |
| Not streamed: `whole/RELAY` | 822 (774 to 914) | | 37 (37 to 39) | |

On HTTP/2 each piece of an answer wakes its stream's goroutine and its connection's. A gate streams from its engine even when the client does not, since admission needs the
answer's progress. A router keeps each prompt until its answer ends, so a stream with a 100 KB prompt takes 221 KB.

At 1,000 gates the busiest router has two streams on each link. The second row has that ratio on 100 gates; 1,000 were not run. Pressure was forced on, in a build for the purpose.

| Streams on a link | Router's packets a token | Under pressure | Router's µs a token | Under pressure |
|---|---|---|---|---|
| 20 | 0.66 | 0.28 | 12.4 | 9.6 |
| 2 | 0.90 | 0.36 | 24.4 | 15.3 |

A gate takes about 0.01 of a core with two streams, and 0.03 with twenty. It runs on one thread until it uses a fifth of a core. Unless the environment
sets `GOGC`, a router lets garbage grow to 70% of the memory that holds pointers, or 8 MB.

## The second round

0.3.0 relayed 1.18 times the better peer on HTTP/1.1 and 0.73 on HTTP/2, and refused agents' prompts. The targets were 1.3 and 1, with a goal of 2; an unstreamed answer five times cheaper; and 400 KB prompts at full rate.
**The unstreamed answer is only 1.5 times cheaper, and the goal of 2 is not reached.** The rest hold: see [its figures](waking-up.md#the-figures-before-this-round). Figures here are from an idle 32-core virtual machine, unless they say otherwise.

That table is from 0b9aa70, before chunks were written past net/http. The only full comparison after that, at ecde44e, met a contended host: 35 (31 to 40) thousand tokens per CPU-second,
against 35 (35 to 36) for nginx and 30 (29 to 38) for 0.3.0. Both versions of Ebbgate slowed by a third there, and the peers by less than a tenth. We suppose that a hundred processes which mostly sleep pay more for a busy host than four that never do.

### The roofline again

A token now takes 19 µs, against 26 at a peer. These shares are from `perf` on a busy machine, scaled to that total. The profile is flat, and most samples are the first touch of an object.

| Work | Gates | Router | Could it go? |
|---|---|---|---|
| A read from the engine, a write on the link and a write to the client, for each 3.4 tokens | 2.7 | 2.5 | Only by holding tokens for over 50 ms |
| Reading the event, the account, TLS and HTTP's framing | 2.4 | 2.9 | In part |
| Waking up | 1.6 | 1.1 | In part |
| A request's own work: offer, parse, the engine's call | 1.5 | 1.3 | No |
| Plans, reports, probes, stacks and garbage | 2.6 | 0.6 | In part |

The rows that cannot go are 8 µs, and twice the peer's speed is 13. So the goal needs the other 11 µs cut by more than half, and no one item in them is over 1.5.

### Each technique by itself

Each was switched off alone by `bench/relay/tricks.patch` (kept at `685d1cd1`), with one change at the router and one at the gates in a run. These are µs a token, as medians of three runs with ranges.

| Technique | Where | With | Without | |
|---|---|---|---|---|
| One thread while a gate is quiet | Gates | 11.1 (10.8 to 11.1) | 15.9 (15.5 to 16.3) | Kept |
| Socket calls that bypass the scheduler | Gates | 11.1 | 14.0 (13.2 to 14.4) | Kept |
| | Router | 8.8 (8.8 to 9.2) | 10.3 (9.6 to 10.4) | |
| Comparing an event with the last | Gates | 11.1 | 13.7 (12.4 to 13.9) | Kept |
| All periodic work on the sweep's beat, instead of Go's timers | Gates | 11.1 | 13.6 (12.8 to 14.1) | Kept |
| The link's reader writes to the client, through a spool | Router | 8.8 | 10.6 (10.5 to 10.8) | Kept. Without it the first token's p99 was 8 to 21 ms, against 5.6 |
| A small reserve of garbage | Router | 8.8 | 9.1 (8.4 to 9.2) | Kept for memory alone: 69 KB a stream, against 94 |
| Our own HTTP/2 server, against net/http's | Router | 7.4 (7.1 to 7.6) | 16.7 (16.1 to 17.1) | Kept |
| A millisecond between its writes | Router | 7.4 | 8.0 (7.9 to 8.6) | Kept. Packets a token are 0.22, against 0.31 |
| Reading vLLM's counts with no JSON parser | Gates | 10.9 (10.5 to 11.2) | 11.5 (11.1 to 12.2) | Taken out: the ranges overlap |
| Growing a goroutine's stack once, at its start | Gates | 11.0 (10.6 to 11.5) | 11.1 | Not taken, though the profile gave copying stacks 3 to 5% |
| Writing HTTP/1.1 chunks past net/http's buffers | Router | 7.9 (7.4 to 8.0) | 8.6 (8.6 to 9.1) | Kept until 0.5.0, since it was lower in all six pairs of two sittings. Deleted in 0.6.0: it saved about one core at Larkspur, and its empty chunk [sent one tenant's answer to another](bugs/S1-empty-chunk-ends-stream.md). The other rows are without it |
| Unstreamed: every fifth sweep, and the engine hangs up | Gates | 8.6 (8.3 to 9.0) | 10.3 (10.1 to 10.5) | Kept |
| Unstreamed: a chunk like the last adds only its text | Gates | 8.6 | 11.2 (10.7 to 11.8) | Kept |
| 400 KB prompts: a reserve of a second's garbage | Router | 13.8 (13.6 to 14.0) | 15.5 (15.3 to 16.4) | Kept, for 70 KB more a stream |

**The coroutines are gone.** They existed because net/http's bodies cannot be read without waiting. A transport of our own, which still has net/http write the request and read the header, gives a body that can stop at any byte.
A sweep is then a loop over one shared buffer. With the beat, that took the gates from 14.8 to 12.4 in single runs; we did not separate the two. The run's own goroutine stays on the muted socket, so a flood or a closed
connection wakes it at once, and the rule for floods went too.

Its first version sent any request again that a kept connection left unanswered. A test showed that a request which crashes engines then ran twice on each. TCP tells the two apart: a socket closed with data unread is reset.

### HTTP/2

| Option | Router, µs a token | |
|---|---|---|
| net/http | 17.1 | Each piece passes three goroutines, a search of all 250 streams, and a write of its own. With the gates that is 0.8 of the peer |
| The same with 100 streams on a connection | 15.8, one run | The search was only a tenth of it |
| The same on two threads, or one | 8.3; 6.3 | Only because the router was short of CPU, so gates held tokens for 144 ms. On one it refused requests |
| x/net's server with another write scheduler | | Not built: that hook is deprecated, and ends with Go 1.27 |
| Slipping frames in beneath net/http | | Not built: both would have to agree on every window |
| **A server of our own, on x/net's frames and headers** | 7.4 | Chosen |

That is 900 lines at the public edge, which we would rather not own, and nothing else reached the target. Only routers use it. It passes all 145 tests of h2spec, of which net/http passed 141.
It bounds streams, handlers that outlive a reset, unread bodies and its own queue. A stream is a spooler, as a socket is, so the router has one path for both protocols.
It was [later deleted](standard-http2.md).

### Long prompts

0.3.0 refused 219 requests in one run of `agent`, and 1,318 in another. Checking a request walked its JSON about ten times, and decoded every string twice: 6.8 ms and 1.6 MB of garbage on a busy machine,
at the router and again at the gate. And the router's reserve of garbage did not grow with the garbage, so collecting took a third of its time.

Now one pass decodes the long strings and cuts them out, and the checks walk what is left: 1.1 ms and 0.13 MB. Sending the parsed request to the gate would save its second pass, but a field that someone forgot
to add to that message would be lost silently. The reserve now holds a second of garbage. Translation still walks the whole text, at 15 ms a megabyte against chat's 2, since it rewrites strings.

The other loads begin with a burst of over four times their rate, to fill the router quickly. `agent` does not, since that is not Larkspur's rate; `burst` is the same load with it. Its three runs refused 235, 0 and 0.
In a sitting whose host kept the CPUs waiting for 150 to 600 s a round, against 1 to 4, `agent` refused 1, 0 and 77, and `burst` 1,341, 0 and 3. Plain streams had first tokens of 11 to 31 ms at p99 there, and 45 to 56 thousand tokens per CPU-second.

### The unstreamed answer

It went from 15.3 µs a token to 9.8, where the target was 3.1. We guessed that the cost was reading tokens nobody was waiting for. So such an answer is read every fifth sweep, the most that admission does not take for silence;
the engine is asked to hang up after it, which tells of its end at once; and a chunk like the last adds only its text. Reading is now a fifth of the gates' cost.
The longer wait first brought back an old fault: on a loaded host 8 of about 1,500 small answers ran twice, each stopped after about 240 ms. The test of a run's pace allowed for one sweep, and took the rest for a slow engine.
A run that is left unread now gives no such evidence, and one that a read shows to be slow is read at every sweep.

But **100 gates with no traffic take 3.5 µs** of each such token, at 4.8 ms a second each: waking for the beat, checking five plans a second, reporting and probing. That alone is over the target. The router takes 2 more,
and a request's own work at its gate about 2.5. So neither asking vLLM for a `stream_interval` nor not streaming at all could reach even 8, and both would cost admission its view of the answer. We built neither.
