# What a long prompt costs a router and its gate

The goal is 2 ms of CPU for an agent's turn of 400 KB, at router and gate together. **It now takes 5.2 ms, from 7.4, so the goal is missed.**
All figures are from three cores of a Xeon whose other hardware threads were busy, with stand-in engines. Compare them with each other, and trust them to about 15%.

## End to end

`go run ./bench/relay --machines 1 --threads 1 --gate-threads 1 --rate 60 --tokens 10 --run agent/ebbgate,...` gave these medians and ranges of three alternating runs.

| | Router, ms | Gate, ms | Together, ms | Median first token, ms |
|---|---|---|---|---|
| 0.7.0 | 4.0 | 3.4 | 7.4 (7.2 to 7.4) | 13.7 |
| Now | 3.2 | 2.0 | 5.2 (4.8 to 5.3) | 8.7 |
| Now, with a prompt of 2 KB | 1.1 | 1.1 | 2.2 (2.0 to 2.4) | 1.9 |
| nginx | | | 1.0 (0.9 to 1.0) | 3.7 |
| nginx, with a prompt of 2 KB | | | 0.7 (0.5 to 0.7) | 0.7 |
| Messages, 0.7.0 | 6.4 | 3.5 | 9.9 (8.6 to 10.1) | 18.1 |
| Messages, now | 4.3 | 1.9 | 6.2 (6.0 to 7.3) | 11.2 |

So at this low rate 2.2 ms has nothing to do with the prompt: it is the request, its ten tokens and the nodes' idle work. The prompt's own cost fell from about 5.2 ms to 3.0, where nginx's one hop takes 0.35.

## Each change by itself

`BenchmarkAgentPrompt` in `chat` reads 400 KB of Go source in 201 messages. These are medians of five alternating runs, and each row of a node adds to the one before.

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

## What we expected, and what is left

We expected decoding to be nearly all of the router's time. It was 45%, and the walks through the outline were as much.

| Part of the router's 1.14 ms | ms | Least that it could take |
|---|---|---|
| Checking and decoding strings | 0.60 | About 0.05, at the 8 GB/s that is usual for a scanner with vector instructions (assumed) |
| Three walks through 201 messages: rules, order and size | 0.30 | One walk, about 0.1 |
| Hashes of the prefixes and the opening | 0.10 | 0.04, at xxHash's 10 GB/s (assumed) |
| UTF-8, JSON's syntax and the count of items | 0.10 | Nothing, if the scanner did them |

In a running router the same work takes 1.75 ms, since the body and the decoded text are not in the cache.

| Option | Gain | Why not yet |
|---|---|---|
| Hash the JSON as it is written, and decode nothing | 0.09 ms, measured by leaving the copies out. Perhaps 0.3 with cold caches | Blocks are cut by decoded length, so two prompts that share only the start of a message would stop matching |
| A scanner in assembly | About 0.5 ms | Go's own vector package is still an experiment |
| Send an engine its body in parts, without the gate's copy | 0.25 ms | The code that edits a body for llama.cpp takes one slice |
| The digest of a keyed request from the outline | Up to 0.2 ms | Only keyed requests pay it |
| One outline for both the estimate of memory and the parse | 0.6 ms, for a body with over 10,000 commas and brackets | Not met at 400 KB of code. Larger prompts and JSON do meet it |

All of those together would leave over 1.5 ms for the prompt. The rest is two more passes of TLS, the link's copies, the kernel and collection, which no parser can remove.

**Sending only the tail** would remove the link's share, about 0.8 ms by the profiles, and nearly all the bytes between sites. It would not spare the router's parse: a conversation's turns reach different routers, so none has the last turn.
The router would have to take a keyed hash that a client cannot forge at each message's end. SHA-256 of 400 KB costs about 0.25 ms (assumed), and the prefix chain's xxHash is not fit for that.
The summary already gives a gate the place of the messages in the body, so a gate could join a kept start to a tail without parsing either. Within one site the net gain is about 0.5 ms. It pays between sites.
