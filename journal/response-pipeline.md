# One path from events to the client

## The problem

With no fault anywhere, a Responses stream of 120 KB was cut after its 200. So was a short one whose request had 140 KB of tools. Translation was a wrapper around the
`http.ResponseWriter`, beneath the router's flow control. The router gave the socket's spool at most 64 KB and then waited, but the wrapper turned a 200-byte `[DONE]` into four copies
of the whole answer. The spool took that for a peer that reads nothing, and closed. Every test passed, because a new loopback socket takes megabytes at once. With Ethernet's segment size it takes tens of kilobytes.

## Options

| Option | Why not, or why |
|---|---|
| A larger spool | Any limit is some answer's size, and the limit is what stops a peer from filling memory |
| No spool for translated APIs | Agents' streams, the longest ones, would each wake a goroutine for every piece |
| Have the wrapper wait for the spool | It is also called from a link's reader, and would stall every answer from that gate |
| **Translate first, then one writer that waits part by part** | Chosen. Nothing grows after the writer, so its bound is true for every API |

Only the last was built. A translator has state, so a link's reader cannot try a piece and give it back. If a piece has grown past one part, the reader starts a goroutine and hands it the client's lock.
The next piece finds the lock taken and goes to the stream's own goroutine, which waits. So order is kept, and at most one translated piece is held.

The test sends 160 KB through chat, completions, Messages and Responses, streamed and not, to fast and slow readers, over plain HTTP, TLS and HTTP/2, on sockets with 1,448-byte segments.

## A drain has no limit

Nothing limits how long an answer takes, but a stopping router gave up after five minutes, and its unit after fifteen. A longer default would only move the edge: 131,072 tokens at 50 ms take nearly two hours.
Every answer ends by itself, since an engine's silence and a client's are both bounded. So routers and gates now wait until they have. `ebbgate connect` had the same fault, with three seconds.
Kubernetes needs a number, and the shipped pod has those two hours. A second signal is the way to hurry.

## Connections with no credential

They were bounded by memory, which at 32 KB each allows far more than 1,024 files. The fault had two more forms. The ports for links, the feed and Raft had no bound but a handshake's timeout.
And a connection counted as served while any handler ran, so one that stalled on a page that needs no key could not be closed.

One lobby now holds them for the whole process, since files are the process's. A connection leaves it for good by a finished handshake, or for one request by a valid key.
We first gave it a quarter of the files, but a burst of honest clients waits there too, so it has half, and less as served connections grow. Clients with a key can also take every file, and then a router cannot
dial a gate. So past three quarters it answers 429.

## Large replies at a gate

24 embeddings answers of 46 MB took a gate limited to 512 MiB to 1,615. A reply was read into a growing buffer and then copied for its model's name, its reader and its frame, and none of that was charged.

| Option | Why not, or why |
|---|---|
| Pass the reply on as it is read | Least memory, but a failure half way would cut a body that had its 200, where now the request runs again unseen |
| Wait for room once the reply's length is known | The engine has done the work, and a long wait looks like a stall, which runs it again. Kept only for a reply larger than was foreseen |
| Learn each instance's bytes for an input | The first burst is not covered, and base64 would teach a quarter of what floats need |
| **Reserve by the request: inputs, dimensions and encoding** | Chosen. A refusal then comes before any work. A small model is over-reserved, which costs nothing on a machine with memory to spare |

The same load now peaks at 117 MiB, with 2 served and 22 refused. A batch of 2,048, which is 176 MB, is answered after one run. Other answers are charged as they grow, until they have been read.
That cannot stop those already accepted, but a gate whose budget is full refuses the next. A reply too large to hold is the request's fault, and gets a 413 with no second run.
