# A router's memory has a budget

## The problem

A router read each body before it looked at the key's cap. A key capped at 2 sent 120 bodies of 16 MiB, and a router with 2 GiB died with 21 streams of
another key on it. Nothing bounded slow senders, headers, repeats that wait for room, or answers that nobody read. And the one minute allowed for a body began only
after the key was checked, so one byte with no credential held a connection for ever, on controllers too.

## Sharing

| Option | Why not, or why |
|---|---|
| One counter for all keys | The first greedy key shuts out the rest |
| Equal fixed parts | With 1,000 keys and 512 MiB, none could send one image |
| Evict the greediest key's requests | Most of what it holds is accepted, and must be finished |
| A key may hold as much as it leaves free (Choudhury and Hahne's dynamic threshold) | One key can use half. But each further greedy key halves what is left |
| **That, with a quarter set aside in equal parts** | Chosen. A seeded test has 24 keys grab at random, and a 25th always gets its part |

Only the last was built. Kept answers at a gate can be evicted, so there the key with the most loses its oldest.

A body is charged by its declared length, three times over, before any of it is read. So a refusal costs nothing, and uploads cannot each get half way
and block one another. Large pieces of answers have a second budget, for which they wait. Were it the same one, a key's open requests could fill it and all wait for ever.

A key's cap is applied before the body by a count at each router. The site's count cannot come first: a repeat holds no new place, and only its body shows that it is one.

## Results

Peak resident memory of one router with `GOMEMLIMIT=1GiB`, on a local cluster with simulated accelerators. Another key sent 3 requests a second meanwhile.
One run each, on a busy machine.

| An uncapped key, or no key, sends | Before, MiB | After | The other key, before | After |
|---|---|---|---|---|
| 120 bodies of 16 MiB | 2,949 | 139 | 2 of 21 refused | 17 on time |
| The same, chunked | 5,697 | 287 | 12 of 23 late, 2 refused | 17 on time |
| 5,000 bodies that stop after a byte | 1,410 | 197 | 17 on time | 17 on time |
| 5,000 unfinished requests of 8,000 empty headers | 4,794 | 838 | 15 of 17 refused, 1 late | 1 of 17 late |

The key capped at 2 now gets 2 answers and 118 refusals, and no other request notices.

Headers are the dearest: 55 KB of them cost about 1 MB once parsed. That is why an idle connection is charged by what it has sent, and not merely counted.
The 838 MiB is well over their budget of 256, presumably as garbage, and parsing them still costs CPU.

## Stalls

`http.Server`'s own timeouts cover a whole request, so they would end long streams and slow uploads. Instead a body starts with a minute in hand and earns
a second for each 8 KiB, up to a minute again, and each 64 KiB of a reply has 30 s.

Python's `http.client` reads nothing until it has sent its whole body, and net/http closes half a second after refusing one. So the connection is now drained
for up to 30 s, and such a client gets its reason instead of a reset.

## Gates

We first left gates to the routers' budgets. But those add up over the routers. One key sent 64 images of 12 MiB through eight routers, and a gate with
`GOMEMLIMIT=512MiB` reached 1,569 MiB. An offer now gives its body's size, so the gate can refuse before any of it is sent: 187 MiB, with 5 served and 59 refused.
Such a refusal gives the instance's true load, since "full" would turn other keys' small requests away from it too.

A large replay waits for room after the gate has said that it has the answer. Waiting before that would look like a dead gate, and the answer would run twice.
600 repeats at once of an answer of 133 KB all came whole, and took the gate from 30 to 102 MiB. We did not measure that case without the budget.

## Checking a config

The least `first_s` and `per_token_ms` come from admission's own constants, and a test ties the two together. The line is at two requests at once, not one:
an idle engine takes any request, so a target just over the step time passes a trial by hand and refuses nearly everything under load.

We also rejected an engine whose profile was measured on the other pool's model, and took that out again. The gate already gives such an engine no work, and the
check stopped every node of the site for one wrong label. An end-to-end test caught it.

## The budgets as of 0.3.0

| Budget | Of the node's memory | Past it |
|---|---|---|
| A router's open requests | Half, and at least 160 MiB | 429 with `Ebbgate-Busy`, before the body is read |
| Pieces of answers over 32 KiB, on their way to clients | An eighth | They wait at their gate |
| Connections with no request in progress | A quarter | The longest idle is closed |
| A gate's running requests: twice each body of over 64 KiB | Half, and at least 64 MiB | The request goes to another gate, or gets a 429 |
| A gate's replays of over 64 KiB, to repeats and slow readers | An eighth | They wait their turn |
| A gate's answers kept for repeats | A quarter, and at most 256 MiB | The API key with the most loses its oldest |

At a gate, requests with no `Idempotency-Key` count as one API key's.

## The rules in detail, as of 0.6.0

### Memory

A node may use `GOMEMLIMIT`, or else 90% of its cgroup's or machine's memory, so set that variable where nodes share a host. A router needs 512 MiB.

Open requests may fill half of that, and no one API key can take another's share. Past its share, a key's requests get a 429.
A router counts 64 KiB for each request, plus its body (three times over while it is read, with 512 bytes for each list item) and its answer.
Large pieces of answers have another eighth while their clients read them. One that does not fit there takes its key's share of the half, or else waits at its gate.
A gate counts each request and its answer twice, from the reservation until the answer has been read, in half of its memory. Embeddings are taken to have 4,096 dimensions
unless the request gives `dimensions`. What does not fit goes to another gate, or gets a 429.

Logprobs are reserved in advance, at a gate and at the router of a Responses stream: 100 bytes for each token and each of its alternatives, and 384 more for each token of a stream.
So are the tokens of a stream's further choices. An answer with no `max_tokens` is taken to have 8,192 tokens, so set it to fit more such requests.
No one reservation is over three sixteenths of a node's memory.

An answer that outgrows its reservation takes more of its key's share. It is never cut short for want of memory:

| Past the share | What happens |
|---|---|
| At a gate | It takes spare room, which is no key's share. Once that is full, a stream drops the `logprobs` that have been read. If it still holds over 256 KiB and has no room, it moves, as after a failure. If it cannot, it ends in `answer_failed` |
| At the router of a Responses stream | Its `logprobs` are compressed, from three quarters of its reservation on. If they still do not fit, one such stream at a time goes on. The others wait at their gates, and may be late. Other keys' streams wait for it only once the router is an eighth past its budget |

A stream that moves to a gate needs room only for its request, unless that gate's spare room is half full. Moved answers may pass their key's share until a gate has counted three quarters of its memory, and then large ones wait.
A gate keeps finished answers for [repeats](../docs/clients.md#resuming-in-your-own-client) in a quarter of its memory, up to 256 MiB. Their requests are not kept. They give up to three quarters of that to large requests that move there.

Connections that have shown no credential, on all of a node's ports together, may take a quarter of its memory and half of its limit of open files. Each of their open requests counts 64 KiB, or 1 MiB for `/metrics`. Past that, the one that has waited longest is closed.
Those that count over 128 KiB are closed first, while they hold over half of that memory.
On any HTTP/2 connection, refusals that wait to be read may take a sixteenth of it. Past that, one is reset unless its client has room for it.
A router whose clients' requests hold three quarters of its files answers new ones with a 429.
