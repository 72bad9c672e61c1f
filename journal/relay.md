# What a token costs the router

## The problem

Larkspur streams 1.25 million tokens a second, and its busiest router 137,000. The goal was twice the tokens per CPU-second of the better of
HAProxy and nginx, which only copy bytes. A proxy pays a read and a write for each token, and on loopback a write alone costs more than all
else. So the only large saving is fewer writes.

## What was tried

All on `bench/relay`, in thousands of tokens per router CPU-second, as medians of three runs or more. Rows come from different sittings, and the second from
shorter runs, so compare within a row. Current figures are in [docs/relay-cost.md](../docs/relay-cost.md).

| Change | Before | After | |
|---|---|---|---|
| Join tokens at the gate | 42 | 87 | Without it the router is a little worse than nginx. It is the whole gain |
| Parse frames in smux's own buffers, and write HTTP/1.1 chunks past net/http's two buffers | 78 | 81 | Kept. The profile had put a sixth of the time there, but most of that was cache misses, which moved to the next line that touched the stream |
| Count the join from an engine's step instead of a fixed 45 ms tick; let smux's opening and first window frames share a system call | 81 | 87 | Kept. A tick cuts across steps: 2.4 large-model tokens a write, against 3 |
| Two threads instead of four | 87 | 103 | Not a default. Fewer threads wake each other less, but the first token's p99 went from 5 ms to 24 |

The gate does the decoding, and hands the router finished events with the text beside them. That was the design from the start, so there is no
figure for a router that decodes.

In a profile of the result, system calls are about 45% and most of the rest is Go waking one goroutine for each stream. Writing to clients from
the link's own reader would remove that. It needs a multiplexer of our own in place of smux, and we did not judge the last tenth of the goal worth it.

## Configuring the peers

HAProxy as it comes scored 64 to 69, better than any other peer setting. It did so by corking: first tokens took 207 ms. With `http-no-delay`,
which any chat service needs, it scored 56 on two threads. Both peers saturate two threads at this load, which batches their work and
raises the first token's p99 to 20 to 75 ms, so the comparison uses four. Splicing gained HAProxy nothing, and `proxy_buffering` gained nginx nothing.

## Memory

Short runs showed 57 to 61 KB a stream, inside the budget of 64. Full-length runs showed 82: much of it was the collector's
reserve. A router makes little garbage, so it now runs with `GOGC=40`, and a stream costs 59. A long prompt was also copied three
times on its way to the gate; it now follows the commit as plain bytes, and such a stream went from 293 KB to 205.

The first token's p99 was 5.2, 5.2 and 11.6 ms before that change, and 8.2 to 9.7 after. More frequent collections may be the cause, but an
older build gave 8.3 to 13.7 in the same later sitting, so the machine may be. We did not separate the two.

## What we got wrong

We expected the gates to cost little, as each handles a hundredth of the tokens. Together they cost five times the router. Each is a Go process
that is idle between its engines' steps, and its profile is mostly the read of each token and waking up for it. A gate uses under a tenth of a
core, on a machine with dozens, so we left it; but counted that way Ebbgate is far behind a plain proxy.
