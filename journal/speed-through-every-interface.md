# Speed through every interface

## The problem

`bench/relay` had measured only chat, on one repeated line of code, with engines that named no maker. The goals for 0.6.0 were nginx's CPU for streams, a third of 0.5.0's for embeddings and short requests,
under 5 ms added to a 400 KB prompt, and under 10 ms more at a peer. **The second is missed by far.** After [a second pass](#the-second-pass), the third was missed only with separate prefill. [On a slower host](#the-third-pass) chat misses it too. [The manual](../docs/performance.md#relay-cost) has the figures.

The benchmark now speaks every API, cuts its prompts from Go's source, and makes each answer depend on its request. Its first run found gaps that nobody had looked for:
a 400 KB completion added 18 ms, and a batch of 64 embeddings took 23 ms of CPU against nginx's 3.6. Streams met their goal already, and a gateway's header, a waiting key and a group cost nothing that we could see.

The machine was busy, and one binary's runs differed by up to half from one minute to the next. So gains were measured [side by side](waking-up.md#measure-side-by-side), on four gates. Engines are stand-ins.

## What each change gains by itself

| Change | Load | CPU saved in each round, ms a request | Off the median wait, ms |
|---|---|---|---|
| Skip flat blocks in the check of nesting (in turn, not side by side) | `embeddings+batch` | 1.9 of the gates' 13.4, at the median | 2.2 |
| The wide window, and one write, for a whole answer | `embeddings+batch` | 2.5, 3.5, 3.3 of 16 | 3.7, 2.3, 3.8 |
| Read a large frame once, into its own memory | `agent` | 0.2, 0.3, 0.1 of 15 | 0.5, 1.0, 0.9 |
| Room for a second of garbage in a small heap | `agent` | 0.4, 0.7, 0.9 | 0.7, 0.3, 0.0 |
| Keep a request's members, and never search its body again | `agent` | 0.8, 0.3, 0.6 of 10 | 1.0, 0.6, 0.4 |
| The same, with the digest made without a copy | `agent+private` | 0.8, 0.6, 1.4 | 1.6, 1.0, 0.1 |
| The same, with a completion's prompt read from the outline | `agent+completions` | 12.5, 12.6, 12.1 of 21 | 12.3, 12.2, 12.5 |
| The router's summary of the messages, in place of the gate's reading | `agent` | 1.3, 1.4, 0.6 of 12 | 1.3, 1.8, 1.9 |
| A finished stream's close shares the next write | `short` | 0.05, 0.04, 0.10 of 1.8 | |
| One deep goroutine for a run, not three | `short` | 0.05, 0.06, -0.03 | |

The room for garbage costs a busy node up to 32 MB. The wide window lets 1 MiB of a large reply queue ahead of other streams' tokens, as a prompt already could in the other direction.
A gate hears of a close up to 0.1 s later. It still reads a whole body that comes with no summary, as from a router of 0.5.0, and a peer's summary is never believed.

## The roofline for short requests

We expected to find the `/v1/models` call and the dials, which had been a quarter of 0.5.0's gates. Both had gone already. The list keeps an answer from another model, and is now [read once for each connection](checked-connections.md)
on vLLM and llama.cpp, whose replies name their model. SGLang's do not, so it still pays for each call. The dial made an unstreamed answer's end wake the gate at once, which [a whole reply](asking-in-the-clients-mode.md) does by itself.

These are `perf`'s µs for a request at 500 a second, before the changes above:

| | Router | Gates |
|---|---|---|
| In the kernel: sending, receiving, waiting and waking | 316 | 230 |
| Growing stacks, allocating and collecting | 70 | 157 |
| All the rest, in which no function of ours has over 10 by itself | 342 | 396 |

nginx takes 180 µs and is woken twice, by the request and by the reply. Ebbgate is woken six times: by the request, the proposal, its reply, the commit, the engine's reply and the last piece.
At nginx's price for each, that is 540 µs before any JSON is read or anything decided. A third of 0.5.0 is 490. So we think that the goal cannot be met while a gate reserves before it works.
Sending the body with the proposal would save two of the six. But an unanswered proposal might then have started work, so the router could neither refuse cleanly nor ask another gate. We did not build it.

At 1,500 requests a second the wake-ups are shared, for all alike: `short` takes 833 µs against 0.5.0's 1,224, and `embeddings` 879 against 958 and nginx's 126.

| Not taken | Gain on `short` | Why not |
|---|---|---|
| A build guided by profiles of these loads | -23, 9, -49 µs of 1,200 | Nothing |
| One thread for the router | 107 of 1,230, at the median | One long prompt would hold up every stream, and it helps only a router with little to do |

An unstreamed answer of 500 tokens took 4.7 ms against 0.5.0's 4.1, with ranges that overlap. We did not look into it.

## What is left of a long prompt

Chat adds 4.2 ms. The router's one reading takes 1.4, of which decoding strings is half. Two hops of TLS take about 1.3, and two round trips to gates come before the commit.
Messages and Responses are read twice, before and after translation. A translator that gave the outline of its own output would save about 0.8 ms, but a mistake there would change a prompt unseen.
[The ids](writing-doubtful-moves-afresh.md#recording-the-ids-after-all) that vLLM lists for a prompt that may be greedy took 0.3 and 0.5 ms, in one run each.

## A prompt at a peer

These are median ms beyond the round trip of 70, under BBR, in three runs of 15 prompts. Each pair ran side by side.

| | Quiet link | Beside 50 small requests a second |
|---|---|---|
| zstd | 10.6, 11.2, 11.3 | |
| S2, its better level | 9.5, 9.6, 10.2 | |
| S2, its fastest | 10.1, 10.4, 10.5 | |
| S2, padded to 1 MiB a round trip | 7.9, 9.7, 9.8 | 10.6, 11.6, 12.2 |
| **S2, padded to 2 MiB** | 7.3, 7.4, 7.9 | 7.5, 7.7, 8.9 |

A profile had given zstd 6 ms, so we expected most of the gain from S2. It gains about 1, and sends 12% more bytes. The rest was BBR, which paces a burst by the largest that it has seen.
A new link now carries 4 MiB of padding. The first large prompt on a busy link still waits about 200 ms, [as before](trust-and-the-link.md#large-prompts-over-a-long-path).

## The second pass

**Wake-ups are not the whole reason that short requests are dear.** At 500 a second the kernel has 38% of the samples, and Go's scheduler a third of the router's. At 3,000 a second those are 26% and a tenth.
Yet at 2,500 a second `short` still takes 63% of 0.5.0's CPU, and `embeddings` 70%, because 0.5.0 shares its wake-ups too. With no kernel time at all, `short` would take about 46%.
The rest is flat. At 3,000 a second, allocating and collecting are 14%, the two readings of the body 8%, and placing and admitting 5%. Most of what is left is `net/http`, TLS and CBOR.
By the code, a request makes six writes: the proposal, its reply, the commit, the engine's call, the final piece and the response. Each waits for the one before, so none can be joined. Embeddings made a seventh, which is gone.

These ran side by side, on a machine whose speed changed by up to twice between rounds.

| Change | Load | Gain in each round | |
|---|---|---|---|
| No credit for a final piece, and no copy of it | `embeddings` | 55, 103, 112 µs of 1,200 to 1,600 | Kept |
| A gate grows each stream's stack in one step | `short` | 59, 134, 131 µs of 1,300 to 2,100 | Kept. [On long answers](waking-up.md#not-taken) it had been lost in the noise |
| Instead, eight goroutines wait for the next stream | `short` | 52, 100, 130 µs | No better, and it needs shared state |
| No goroutine to put a connection back in the lobby, as a bound | `short` | -12, -24, 20 µs | Nothing |
| One thread for the router | `short`, 200 a second | about 150 µs of 1,000 | That is 0.03 cores, and one long prompt would hold up every stream |
| A translation's long strings are compared with the original's, and not decoded again | `agent+messages` | 0.7, 1.1, 0.7 ms of the router's 9 to 11 | Kept. Every byte is compared, so a translator's mistake cannot pass unseen |
| The decoder of strings steps by a constant | 380 KB of source, alone | 0.10 to 0.12 ms of 0.35 | Kept. It is too small to see in `bench/relay` |
| A metrics page is read into a buffer of its size, and lines are ruled out by one byte | A scrape, alone | See below | Kept |

We did not try to let the link's reader send the commit. That would spare one of the router's two hand-offs, but would move the decision that accepts a request onto a goroutine that must never wait.

**Metrics.** vLLM 0.10.2's own logger gives a page of 45 KB for one rank, and 595 KB for sixteen. A scrape took 0.12 and 1.0 ms at the median, with its server, and now takes 0.07 and 0.5.
The slowest runs took 0.12 and 1.7 before, and 0.14 and 1.3 after. Once a second, that is no gap. The stand-ins' page had one line, and is now of that size.

**Streams** took 0.79 of nginx's CPU on four cores, with that page. The profile had nothing new to remove: a third of the router is the kernel's writes to clients. We changed nothing for them.

**Features.** Side by side, `short` took 0.90 to 1.05 ms, 0.89 to 1.06 for a gateway's tenant, and 0.87 to 1.05 for a key that may wait, though none had to. A caller's key took 1.10 to 1.35, and 0.4 to 0.5 more at the controller. It added about 2 ms to the answer.

**Separate prefill** gave a 400 KB prompt its first token in 11.4 (11.3–12.2) ms, against 5.9 (5.7–6.3) with no workers and 1.8 (1.7–1.8) with no relay. It took 14.1 ms of CPU, against 9.1.
The prompt crosses a link three times, and two engines read it. We left that, since a real worker takes seconds over such a prompt.
Our first runs gave 70 ms and then 5, and both were the stand-in's fault. It counted the whole body, so gates rightly gave up each handover. Then it counted one message, so gates learned that the prompts were short, and kept them.

**The 200 ms at a peer is BBR's, and not the first prompt's.** Sampled with `ss`, a busy link's window fell from over 2,000 packets to 4, with both gains at 1, for over 200 ms. That is BBR's measuring of the path, at most once in 10 s.
It holds up whatever is sent then. In three runs of 100 prompts each, side by side:

| ms beyond the round trip | First | Median | Worst |
|---|---|---|---|
| BBR | 7.0, 7.6, 7.0 | 6.9, 7.2, 7.3 | 152, 187, 34 |
| Reno | 11.5, 14.2, 7.9 | 5.3, 4.1, 4.1 | 12, 14, 11 |

A router could choose another algorithm for its own sockets. But an operator picks BBR for a path that loses packets, where Reno would do worse, so we leave the host's choice alone. CUBIC was not run.
In one more BBR run, on cores that were also running tests, 9 forwards came home. We did not find whether the pause or the CPU caused that.

## The third pass

**Large bodies still had work that was done twice, and short requests had none that we could find.** A gate walked the 1.4 MB of a batch's reply three times, which was 39% of its CPU, and then copied it to write the model's name that it already had.
A router decoded and encoded the prompt on its way to a prefill worker, which was over 40% of all that it allocated.

Each change ran alone beside afb32cb3, on the same four cores, for four rounds of 15 s. The one that started second paid for it: a second copy of afb32cb3 took 0.2, 0.3, 0.0 and 0.6 ms more for a batch. The gains are not corrected for that.

| Change | Load | CPU saved in each round, ms a request | |
|---|---|---|---|
| Check a vector's numbers once, a word at a time, and give the other checks the reply without them | `embeddings+batch` | 1.9, 1.4, 1.4, 1.9 of 15 to 18 | Kept. Alone, the check fell from 2.2 ms to 1.05, and to 0.87 with no branch on the sign |
| Keep the engine's reply if it names the model rightly | `embeddings+batch` | 1.1, 0.7, 0.7, 0.7 | Kept, only for a body that was read into memory of its own |
| Either of those | `embeddings` | -0.07 to 0.01 of 1.4 | One vector is too small to show it |
| Pass a worker's prompt on still encoded, and make each body and frame at its size | `agent+prefill`, two pairs | 1.0, 0.1, 0.7, 0.6 and 0.2, 0.5, 0.6, 0.6 of 15 to 20 | Kept. The first token came 0.1 to 1.8 ms sooner |
| Send the TLS records of each 64 KiB in one system call | `embeddings+batch` | -0.2, 0.1, 0.6, 0.3 | Too little for a buffer on every connection. `agent+prefill` gained 0.1 to 0.3 |
| Send them with `MSG_MORE` | `embeddings+batch` | -0.8, -0.7, -0.6, -0.9 | Worse |
| A summary for short prompts too | `short` | -0.09, -0.06, -0.03, -0.04 of 1.3 | No better than reading them again |
| At most 100 streams on a connection of HTTP/2 | `stream` on HTTP/2 | -1.0, -0.4, -0.2 of 14 | Nothing. The first round is left out: the host stalled, and requests failed on both sides |

We had expected most from the system calls, since a batch takes about 90 writes on each hop and they were a fifth of the profile. Joining them saved little, so we suppose that their cost is mostly by the byte.
Our first sitting ran each pair in turn, and the host's speed moved by more than most of these gains.

Together, and in turn with afb32cb3, the kept changes took a batch from 15.5 (14.5–16.3) ms of CPU to 12.5 (11.6–13.2), and its answer from 16.1 ms to 12.5, in five runs. That is 43% of 0.5.0's CPU, so the goal is still missed.
Clients that ask for base64 send no numbers to skip, and we did not time them. With separate prefill the first token came 0.9, 1.1, -0.2, 2.0, -0.4, -0.5, 1.5 and 3.4 ms sooner.
Its goal is out of this design's reach: on the faster host, chat's 3.5 ms and the second stand-in's own 1.6 are past 5 before the prompt crosses its two other links.

**`whole` was no gap.** Five runs give 5.3 (5.0–5.9) ms against 0.5.0's 6.1 (5.6–6.3). At three requests a second for each gate, only 15% of a gate's samples are on a request's goroutine. Most of the rest is periodic work and waking for it.

**HTTP/2 pays for the standard library's server.** Each piece passes from the link's reader to the handler, the connection's loop and a goroutine that flushes. The server's search of its streams for the next frame is 10% of the router.
`net/http` lets nobody choose that scheduler. `x/net/http2` does, but we would not change servers just before a release.

**Short requests are as they were,** at 52 to 64% of 0.5.0's CPU, and single embeddings at 65 to 68%. Switching and waking threads is a quarter of the router. CBOR is about 7% of both nodes, and the gate's second reading of the body 5%.

**The host matters as much as any change.** The manual's tables are now from a host on which nginx and 0.5.0 both take about a third more CPU than before. There a 400 KB chat adds 5.3 and 5.7 ms in two sittings, and misses its goal.
On the second pass's host, no relay took 1.6 ms, chat and completions 5.1, HTTP/2 5.4, Responses 5.5, Messages 5.6, a key 6.5 and separate prefill 11.4.
At 2,500 requests a second, four cores could not carry the load, the stand-ins and the site: up to 3,946 requests failed in a run, and up to 27,408 on 0.5.0. Where we looked, on three cores, the first failure was a 429.
So those rows ran on eight cores, where none failed.
