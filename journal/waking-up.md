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
| Time a gate's reports with the kernel's timer | Streamed | Gates | 0.8, 0.3, 0.7 of 13 | Go's monitor thread fell from 4.8% of a gate to 1.1% |
| | Unstreamed | Gates | 0.7, 0.7, 0.8 of 10 | |
| Compare an event's counts with the last, as its other parts are | Streamed | Gates | 0.6, 0.6, 0.8 of 13 | It replaces validating and parsing them. It works for llama.cpp's timings too |
| | Unstreamed | Gates | 1.0, 0.6, 0.8 of 10 | |
| Translate a request by its outline, and decode strings a word at a time | `messages` | Router | 7.3, 6.6, 6.4 of 30 | Every walk had decoded the whole prompt again |
| Of that, the word at a time | `agent` | Both | 1.6, 1.0, 1.1 of 36 | |
| Translate a chunk that repeats the last without parsing it | `messages` | Router | 1.4, 1.5, 1.3 of 22 | The gate's pattern, used at the router |

Five Go timers a second cost a gate a millisecond. Each wakes the monitor thread, which then polls every 20 µs for as long as the gate has work. Any system call made through the scheduler does the same.

The second round's 400 KB prompts were chat's. Coding agents send Messages or Responses, which cost a router twice as much, and nothing had measured that. The `messages` load now does.
We thought of cutting long strings out of such a request and putting them back after translation. But some are decoded or quoted again on the way, and a mistake would change a prompt unseen. So readers still get whole values, and only the walk is short.

## Not taken

[bench/relay/untaken.patch](../bench/relay/untaken.patch) has these. The load is unstreamed, and the gain is at the gates, out of about 8.3, unless the row says otherwise.

| Technique | Gain in each round | Why not |
|---|---|---|
| Do not stream from the engine at all | 0.5, 0.5, 0.5 | Admission is blind: it refused 4, 21 and 4 requests on an empty site. Each silent run also sets off quick scrapes |
| Ask vLLM for eight tokens an event | 0.5, 0.5, 0.4 | Counts lag by up to seven tokens, and [the estimate of speed bears little noise](data-path.md#sweeps-as-evidence) |
| A beat of 96 ms | 0.3, 0.4, 0.3 | It helps only a gate with no streamed answer, and halves the samples of lag |
| Do not check plans' signatures | 0.0, 0.2, 0.5 | Measured only as a bound |
| One thread for the router | Router: 0.8, 0.8, 0.7 of 2.7 | One long prompt or a burst of handshakes would hold up every stream |
| Huge pages for the heap | 0.1, -0.1, 0.3; streamed, with the router, 0.4, 0.5, 0.3 of 20 | A fault can then wait for the kernel to compact memory, and a gate takes 14 MB more. For the program's text they gained nothing |
| Grow each goroutine's stack once | 0.2, 0.2, 0.0; streamed 0.4, 0.0, -0.2 | Noise, again, though the profile gives it 5% |
| Run periodic work on the beat's own goroutine | 0.0, -0.3, 0.2 | Noise |
| Look at the config file's time before reading it | 0.0, 0.0, 0.1 | The cost is the monitor thread's waking, and not the read |
| Keep the probes' connections from answers that hang up | -0.4, -0.2, -0.2 | The dials only move |
| Buffers that all streams share | Streamed: -0.4, -0.2, -0.3 | Worse |
| Delay acknowledgements to the engine | Streamed, in turn: 11.0 (11.0 to 11.9) against 11.0 (10.3 to 11.1) | Nothing |
| Sweep all gates on a 16 ms grid of the wall clock | Streamed, in turn: router 7.0 (6.7 to 7.3) against 7.8 (7.5 to 8.3) | The gates lost 0.3 of that, and the first token's p99 rose by 1.5 ms. With 48 ms it rose by 8 |

As a bound we ran the kernel's timer with eight of these at once, the unsafe ones too, and with no reading of the config file. An unstreamed token then took 7.3 to 8.1 µs, against 9.8 to 11.0.
That is half of 0.3.0's cost, and not a fifth. To go further a gate would have to get fewer plans, send fewer reports and probe less often, and those periods are what the cut's speed and failover rest on.

For streams the one large saving left is to hold tokens for longer than 50 ms, as a router under pressure does. That is a promise to clients, so we left it.
