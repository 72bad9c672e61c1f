# What is left is waking up

## The problem

After [the second round](data-path.md#the-second-round), a streamed token took 20 µs with the gates counted, where twice the better peer is 13. An unstreamed one took 11, where the target was 3.1: a fifth of 0.3.0's.
**Neither is reached**, and this entry says why we think that the second cannot be. Engines here are stand-ins. Today's figures are in [the manual](../docs/performance.md#relay-cost).

## Measure side by side

One binary's runs differ by 7% from one minute to the next, even on an idle virtual machine. That hid every small gain, and the second round took out a good change for it.
So variants now run **at the same time**, each with `--machines 25 --rate 69 --measure 12s`: a quarter of the load, and the same for each gate. Two copies of one binary then agreed within 0.1 µs in three rounds of three.
The tables give each round's change against the control beside it, in µs a token. A router at a quarter of the load wakes more for each token, so its figures here are higher than the manual's.

## The roofline

These are shares of `perf` samples, scaled to the totals at the start of this round. They were taken on a busy machine, and so are rough.

| Work, in µs a token | Streamed | Unstreamed | What sets it |
|---|---|---|---|
| Gates: reading the engine's socket | 2.4 | 0.8 | The kernel frees a buffer for each token, however seldom it is read |
| Gates: taking the event | 2.1 | 0.7 | |
| Gates: the rest of a sweep, and its write | 1.5 | 0.2 | The 50 ms that a token may wait |
| Gates: a request's own work | 1.8 | 2.4 | Offer, parse, the engine's call |
| Gates: plans, reports, probes, the beat, and the scheduler | 4.2 | 4.5 | About 50 wake-ups a second, nearly all with cold caches |
| Router: reading links and writing to clients | 5.2 | 0.2 | Half is the kernel's write, 21 times a second for each stream |
| Router: a request's own work, the scheduler and garbage | 2.9 | 2.0 | |

We began with the guess that an unstreamed answer pays for tokens that nobody waits for. It pays 1.7 µs of 11 for them. The rest is there whatever the answer's length,
and the router's part with the gates' periodic work is twice the target already.

## Kept

| Technique | Load | Where | Gain in each round | |
|---|---|---|---|---|
| Compare an event's counts with the last, as its other parts are | Streamed | Gates | 0.6, 0.6, 0.8 of 13 | It replaces validating and parsing them. It works for llama.cpp's timings too |
| | Unstreamed | Gates | 1.0, 0.6, 0.8 of 10 | |
| Translate a request by its outline, and decode strings a word at a time | `messages` | Router | 7.3, 6.6, 6.4 of 30 | Every walk had decoded the whole prompt again |
| Of that, the word at a time | `agent` | Both | 1.6, 1.0, 1.1 of 36 | |
| Translate a chunk that repeats the last without parsing it | `messages` | Router | 1.4, 1.5, 1.3 of 22 | The gate's pattern, used at the router |
| Send an answer's early tokens with the next sweep | Streamed | Both | 1.3, 1.1, 1.2 of 22 | See below |

The second round's 400 KB prompts were chat's. Coding agents send Messages or Responses, which cost a router twice as much, and nothing had measured that. The `messages` load now does.
We thought of cutting long strings out of such a request and putting them back after translation. But some are decoded or quoted again on the way, and a mistake would change a prompt unseen. So readers still get whole values, and only the walk is short.

## Reading the first eight tokens at once

The planner [gains 70 kW](spending-the-allowances.md#what-each-change-gains-by-itself) if a very short answer's end does not wait for a sweep. Reading and sending an answer's first eight tokens as they come cost a tenth of all relaying.

| µs a token, router and gates | Round 1 | 2 | 3 | |
|---|---|---|---|---|
| Read and send each at once | 22.7 | 21.9 | 21.2 | |
| **Read each at once, and send it with the next sweep or the end** | 21.4 | 20.8 | 20.0 | Chosen. The account hears of tokens just when the virtual drill says |
| Have the engine hang up after every answer | 20.8 | 20.0 | 19.6 | Every answer's end would then be read at once. But each request dials, and the drill and the planner would need a new model. Worth trying next |
| Leave them all to sweeps | 20.3 | 19.5 | 19.1 | The 70 kW are lost |

An unstreamed answer's engine hangs up already, so its early tokens wait as its others do.

## The timer that we had to give back

A gate's one periodic Go timer is for its reports. Each ring wakes Go's monitor thread, which then polls every 20 µs for as long as the gate has work.
With the kernel's timer in its place (8926afa), the monitor fell from 4.8% of a gate to 1.1%. A streamed token cost 0.8, 0.3 and 0.7 µs less, and an unstreamed one 0.7, 0.7 and 0.8. It was our best gain, and every test passed.

Then a batch of embeddings with a 176 MB reply ran twice, in 4 of 21 runs on a busy machine. The router had given up the gate's link for silence. We first suspected a change to the link's patience, made in the same hour.
But the monitor is also what preempts long work, and it sleeps until a Go timer is due or a system call goes through the scheduler. We had taken away the last of both, so a gate on one thread sent no pulse until the reply had been read and copied.
A small test showed it plainly: a busy loop stopped a frugal clock for all of its 5 s.

A Go timer kept only as a watchdog, and put off at each beat, cured that and cost all of the gain: 14.4, 14.4 and 16.1 µs, against 14.1 to 15.7 for the old timer and 13.4 to 14.7 for the kernel's.
So the old timer is back, with a comment, and none of 21 runs beside those above failed. What looked like waste was the price of preemption.

## Not taken

`bench/relay/untaken.patch` (kept at `685d1cd1`) has these. The load is unstreamed, and the gain is at the gates, out of about 8.3, unless the row says otherwise.

| Technique | Gain in each round | Why not |
|---|---|---|
| Do not stream from the engine at all | 0.5, 0.5, 0.5 | Admission is blind: it refused 4, 21 and 4 requests on a site with room to spare |
| Ask vLLM for eight tokens an event | 0.5, 0.5, 0.4 | Counts lag by up to seven tokens, and [the estimate of speed bears little noise](data-path.md#sweeps-as-evidence) |
| A beat of 96 ms | 0.3, 0.4, 0.3 | It helps only a gate with no streamed answer, and halves the samples of lag |
| Do not check plans' signatures | 0.0, 0.2, 0.5 | Measured only as a bound |
| One thread for the router | Router: 0.8, 0.8, 0.7 of 2.7 | One long prompt or a burst of handshakes would hold up every stream |
| Huge pages for the heap | 0.1, -0.1, 0.3; streamed, with the router, 0.4, 0.5, 0.3 of 20 | A fault can then wait for the kernel to compact memory, and a gate takes 14 MB more. For the program's text they gained nothing |
| Grow each goroutine's stack once | 0.2, 0.2, 0.0; streamed 0.4, 0.0, -0.2 | Noise, again, though the profile gives it 5% |
| Run periodic work on the beat's own goroutine | 0.0, -0.3, 0.2 | Noise |
| Look at the config file's time before reading it | 0.0, 0.0, 0.1 | Noise |
| Keep the probes' connections from answers that hang up | -0.4, -0.2, -0.2 | The dials only move |
| Buffers that all streams share | Streamed: -0.4, -0.2, -0.3 | Worse |
| Delay acknowledgements to the engine | Streamed, in turn: 11.0 (11.0 to 11.9) against 11.0 (10.3 to 11.1) | Nothing |
| Sweep all gates on a 16 ms grid of the wall clock | Streamed, in turn: router 7.0 (6.7 to 7.3) against 7.8 (7.5 to 8.3) | With the gates the totals overlap: 17.9 (17.2 to 18.6) against 18.8 (17.8 to 19.4). The first token's p99 rose by 1.5 ms. With 48 ms it rose by 8 |

As a bound we ran the kernel's timer with seven of these at once, the unsafe ones too, and with no reading of the config file. An unstreamed token then took 7.3 to 8.1 µs, against 9.8 to 11.0.
That is half of 0.3.0's cost, and not a fifth. To go further a gate would have to get fewer plans, send fewer reports and probe less often, and those periods are what the cut's speed and failover rest on.

On a machine with a load of 40 to 75, two sittings side by side gave 1.06, 1.16 and 1.00 times the better peer, and then 0.94, 0.96 and 0.90 without the kernel's timer.
Those were at a quarter of the load, which itself costs Ebbgate a tenth. We suppose that the rest is the caches, which others empty while a gate sleeps. We found nothing that helps but waking less.
The last sitting, at full load and without that timer, had CPUs that waited 1 to 66 s a round for their host, against 1 to 4. 0.3.0's unstreamed token took 22 to 27 µs there, against 16 before, and nginx slowed by only 3%.
So the manual's busy figures are mostly the host's doing, but we have no quiet run of the final code to show it.

For streams the one large saving left is to hold tokens for longer than 50 ms, as a router under pressure does. That is a promise to clients, so we left it.

## The figures before this round

These stood in the manual. They are of 0b9aa70, in thousands of tokens per CPU-second with the gates counted, as medians of three alternating runs on an idle machine.

| `--run` | nginx | HAProxy | Ebbgate 0.3.0 | Ebbgate | Over the better peer |
|---|---|---|---|---|---|
| `stream/RELAY` | 38 (36 to 41) | 38 (36 to 42) | 45 (44 to 51) | 52 (50 to 53) | 1.37 (1.26 to 1.39) |
| `stream/RELAY/h2` | 44 (40 to 44) | 45 (44 to 46) | 33 (32 to 35) | 57 (56 to 58) | 1.27 (1.26 to 1.27) |
| `keyed/RELAY` | | | | 46 (44 to 47) | |
| `agent/RELAY` | | | | 32 (27 to 32) | |
| `whole/RELAY` | 2,029 (1,857 to 2,142) | | 66 (63 to 73) | 102 (97 to 107) | 0.05 |

The machine's speed varies by sitting: at the start of this round the same design gave 50 (48 to 51) on HTTP/1.1 against nginx's 37, 53 on HTTP/2, and 91 unstreamed. In the last sitting 0.3.0 gave 60 (60 to 64) unstreamed.
`keyed` has since fallen to 41, as a keyed request now also tells its key's three gates of its end. We did not measure that alone.
