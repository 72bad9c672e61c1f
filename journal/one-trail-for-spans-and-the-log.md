# One trail for spans and the log

All runs are on simulated accelerators.

## The problem

A user of 0.7.0 had a 150-token answer that took 11.8 s and moved six times. Its row said `recoveries=6`, and named no instance or cause. There were no spans, so the way left was to search every engine's log.

## What was built

`Request.Step` marks a trail of legs: wait, find room, check keys, run, move, peer. Legs follow one another with no gap, and a test holds their sum to the request's whole time under chaos.
Spans follow the trail after each step, and the log's row sums it. The drill's count of rounds and declines is read from it too, and the golden runs did not move.

| Where the record is kept | |
|---|---|
| In `Router.Hook` | That gets a copy of each event, which is an allocation for each piece of each answer. The tests' tracer also replaces it. Not built |
| In the shell, beside each action | Virtual time would need its own copy. Not built |
| **In `Step` itself** | A plain request still makes one allocation, since its two legs lie in the request |

A request can go between its queue and searches for a day, so a trail keeps 64 legs. It drops those in the middle, and keeps exact sums.

## What the log lacked at first

We first logged only `late`, the instance and the moves. Then we slowed one machine of four by 3.5 times. Its answers took 16 s in place of 6, and **none was late or moved**: they still kept their class's 50 ms a token.
So nothing in a row told a slow machine from a long answer or a full batch. Gates now send their engine's slowdown and its count of requests with each piece, beside [its energy](sharing-out-energy.md). Those rows then read 3.3 to 3.7, against 0.97 to 1.04.

That column was at first the most over all of a request's runs. A row that had left a slow engine then showed 2.49 beside the name of a sound one. It is now the last run's, and each move has its own.

## Only routers export

A gate's part is the `run` span, and the engine's spans go under that. So 12,000 gates need no collector's address, connection or queue. The cost is that a run with no reader has no span.

But all nodes are one program, so a gate pays for the library's pages. These are two idle gates of `ebbgate up`, 8 s after it served:

| | Program, MB | Resident, MB | Of that, anonymous |
|---|--:|--:|--:|
| Before | 52.4 | 37.0, 37.2 | 10.6 |
| The SDK, with a client of our own on OTLP's types | 54.2 | 38.3, 38.5 | 10.5 |
| **The SDK and `otlptracehttp`** | 57.4 | 39.5, 40.3 | 10.4, 11.0 |

`otlptracehttp` links gRPC, only for its shared options and types. We kept it all the same. The difference is 1.5 MB of clean pages of the program, and our own client would have had to read each standard variable, retry, compress and load certificates.
So an idle gate is 3 MB further from its goal of 30. Compiling `meterfile`'s patterns only when they are used gave back 0.5 MB, and was not kept. What stands in the way is the 29 MB of program that a gate maps: it needs a program of its own.

## CPU

`bench/relay` ran on 32 idle cores with 8 machines, seven times each, in turn with the same tree less this work. These are µs of router and gates for a request, as the mean and the range.

| | Before | After |
|---|---|---|
| `short`, 1,000 a second, no spans | 1,196 (1,069–1,321, 21 runs) | 1,224 (1,100–1,301) |
| One in a hundred traced | The same | 1,227 (1,116–1,335) |
| All traced | The same | 1,321 (1,212–1,381) |
| `stream` of 150 tokens, 100 a second, no spans | 5,096 (4,843–5,297) | 5,083 (4,793–5,382) |

That is +2.3%, +2.6%, +10% and −0.3%, each with a standard error of about 2.5%. So it cannot show a goal of 2%, and we also counted the new code's samples in 60 s of CPU profiles, on a busy host:

| | Router | A gate | Router and both gates |
|---|--:|--:|--:|
| `short`, no spans | 1.1% | 0.8% | 1.0% |
| `stream`, no spans | 1.5% | 0.7% | 1.1% |
| `short`, one in a hundred | 3.8% | 0.3% | 2.2% |

Profiles miss the garbage collector's share. Most of the last line is not export: it is drawing ids, and telling engines that a request was not sampled. Without that word, each engine and peer would draw again, and begin traces that have no root.

## What is left

- No collector is packaged by Debian or conda-forge, whose Jaeger is older than its OTLP port. Spans were tested against a receiver on OTLP's protobuf types.
- A request that is refused before its body is read has no span. A peer's part of a row has its gate, but not its engine.
- The drill's `Server-Timing` is still the shell's own reading of the clock at the `Accept` action.
- The look-up of a key's scope comes before the request's first step, so it shows only as a gap at the start of the span.
