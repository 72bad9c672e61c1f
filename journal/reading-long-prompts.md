# What a long prompt costs a router and its gate

The goal is 2 ms of CPU for an agent's turn of 400 KB, at router and gate together, and under 2 ms added to its first token. **It takes 3.9 ms and adds 5, so both are missed.** Engines are stand-ins.

## End to end

`go run ./bench/relay --machines 1 --threads 1 --gate-threads 1 --relay-cpus 0 --tokens 10 --run agent/ebbgate,...` gave these medians and ranges of three alternating runs, on four cores of an AMD EPYC host with a load average of 60 to 80.

| | CPU at 200 a second, ms | CPU at 30 a second, ms | Median first token at 30 a second, ms |
|---|---|---|---|
| 0.7.0 | 5.7 (5.6–5.9) | 7.6 (6.9–7.8) | 9.5 (8.2–10.8) |
| Now | 3.9 (3.8–3.9): router 2.2, gate 1.7 | 5.9 (5.7–6.0) | 7.2 (7.1–7.5) |
| nginx | 1.0 (0.9–1.0) | 1.5 (1.4–1.5) | 3.4 (2.8–3.5) |
| HAProxy | 1.2 (1.1–1.2) | | |
| No relay | | | 2.1 (1.8–2.5) |

## The roofline

These are from profiles at 300 a second, in ms a turn.

| Part | Router | Gate | Could it go? |
|---|---|---|---|
| The kernel: four passes through sockets, and all small messages | 0.45 | 0.35 | No |
| AES: three passes | 0.25 | 0.10 | No |
| Clearing new memory, and copies | 0.14 | 0.26 | About half |
| Reading the prompt | 0.52 | 0.06 | About half |
| Looking its 100,000 tokens up in the prefix cache and the directory | | 0.10 | Some |
| The rest: placement, messages, ten tokens, collection and idle work | 0.64 | 0.60 | It is [a short request's](#a-short-request) |

So 1.15 ms is spent before a byte is looked at, and two hops at nginx's price would be the whole goal. It cannot be met on this host while a prompt passes through both a router and a gate under TLS.

## Each change by itself

`BenchmarkAgentPrompt` in `chat` reads 400 KB of Go source in 201 messages. These are medians of five alternating runs on a busy Xeon, and each row of a node adds to the one before.

| Node | Change | ms |
|---|---|---|
| Gate | 0.7.0 | 5.41 |
| | The router's summary says that no part names media, in place of five searches | 0.14 |
| Router | 0.7.0 | 2.15 |
| | Find a block's special bytes with no branch, and then visit them | 1.95 |
| | Write the outline's stubs with no escapes, so that no walk decodes them | 1.61 |
| | Copy blocks in registers, and decode `\u` with `encoding/hex` | 1.64 |
| | Stubs of 12 bytes, in place of 64 | 1.37 |
| | Rules by pointer, where each member had copied one to the heap | 1.21 |
| | Find the root's members once | 1.14 |
| Either | A plain copy, in the cache | 0.012 |

The gate's search cost 1.4 ms on the relay's text, and 5.3 on this package's, which has far more quotes and backslashes. It came in 0.7.0, and still runs for a router of that release.
The copy in registers gained nothing that this host could show. Its use of `hex.Decode` at first accepted a broken surrogate pair, which the outline's property test caught.
The old benchmark repeated one line, so the processor learned every branch.

The next changes were measured on the EPYC host, with two sites side by side on the same cores.

| Change | Gain, ms a turn | Kept? |
|---|---|---|
| Decode strings with AVX-512 (`unescape_amd64.s`) | 0.21, 0.22 of the router's 2.1. The benchmark goes from 0.51–0.55 to 0.38–0.41 | Yes |
| Room for a commit in front of its body, which spares the gate a copy | 0.05, by the profile | Yes |
| 128 MB of garbage between collections, in place of 32 | 0.04 at the router, and 0.15 at the gate | No: every busy gate would hold 100 MB more |
| Huge pages | Nothing, and 4% of a short request | No |

The assembly is 60 instructions, since Go's own vector package is still an experiment. It finds escapes as simdjson does, and stops at anything but the simple ones, where the Go code takes over.
That code does all the work on other processors, and one test holds both to `encoding/json`. We had expected 0.5 ms, but much of decoding was waiting for memory.

Bodies are not pooled. A real one lives for seconds, so a pooled buffer would be as cold as a new one, and one that was given back too soon would show a prompt to another key.

## What is left

| Option | Gain | Why not yet |
|---|---|---|
| One walk through the messages, in place of three | About 0.15 ms | The rules, the order and the size are separate code, which is easier to check |
| Send an engine its body in parts, without the gate's copies | 0.15 ms | The code that edits a body for llama.cpp takes one slice |
| The digest of a keyed request from the outline | Up to 0.2 ms | Only keyed requests pay it |
| One outline for both the estimate of memory and the parse | A second decoding, for a body with over 10,000 commas and brackets | Not met at 400 KB of code |
| Send a gate only the new text | About 0.6 ms, less 0.25 for SHA-256 (assumed) | The gain is small within a site. [Between sites](sending-only-new-text.md) it is built |

## A short request

The goal is 0.4 ms. At 3,000 a second on this host it takes 0.41 to 0.46 ms, **as 0.7.0 does** (0.41 to 0.44), where nginx and HAProxy take 0.09. At 500 a second both releases take about 0.95, and nginx 0.2.
The 0.75 ms that set the goal was from a slower host, so coming near it here is no gain. In one sweep a router carried 6,000 a second, against 0.7.0's 4,700, probably by gathered writes and fewer collections.

The profile is flat. System calls are a quarter, allocation and collection an eighth, and the parse, CBOR and net/http about a tenth each at either node.
The parse takes under 10 µs in `BenchmarkShortPrompt`, and about 20 in a running router. So much of the cost is probably caches that are cold for each request, which this virtual machine has no counters to show. Only less code on the path, or fewer wake-ups, would change that.
