# One router, for real and in virtual time

**Partly superseded** by [attempt-as-a-state-machine](attempt-as-a-state-machine.md). Drills still share the router's code, but its interface is now one step function.

## The problem

The virtual drill shared placement and admission with the product, but had its own router and client. Read side by side, the copy had no key claims,
no island rules and no strain, retried every 50 ms where the router backed off, and took a key's look-up to be free. Its fault schedules tested the copy.
The real router kept a request's state in five booleans and four counters, and judged islands in five places. All results here are from simulated accelerators.

## What we chose

`core/attempt` is a request as a state machine. Its state names the one thing that it waits for, and the shell does that and reports back. One thing at a time
was enough: the real router had always been sequential, but for asking a key's three homes, which is a small `Poll` of its own. `core/reach` has the
pings, a link's silence and the one judge of islands. `core/failover` has the client's rounds and patience, for `resume` and the drill's clients.

We did not build the alternative, the router's blocking code behind an interface with a coroutine for each virtual request. It would have kept the code
short, but left the states unnamed, and the drill would have paid for 18,000 stacks.

A token never passes through the machine's lock: it only notes the time. One rule changed on the way. At most 32 waiting requests of a class used to search at a time, behind
a semaphore; now each one's pause is stretched by the number that wait, which gives the same rate with no queue.

The router's existing tests passed on the new machine at the first run.

## Do the two agree?

We planted one bug: a keyed request whose link broke, and which could not attach again, failed instead of running anew. The drill had 8 machines and 513 requests, and one machine was killed.

| Failed requests | Virtual | Real processes |
|---|---|---|
| As shipped | 0 | 0 |
| With the bug | 17 | 24 |

In `slow-island`, at a fiftieth, both count 146 requests on a failing component. The virtual drill recovers 102 and the real one 112, with longest gaps of 2.64 and 2.09 s.

Still modelled, not shared: the gate's table of pointers (only its rule is shared), the time that a client's probes take to find a hung router (a test of `resume` holds the two
limits), and TCP. The drill has no strain and no caps on keys, and sends idempotency keys only when the scenario has faults.

## What the shipped logic got wrong

**A slow router.** With the claim's round trip in the drill, a router 62 ms from its gates made 7 small requests late in seed 7: three round trips took 0.37 s of their 0.5.

| Tried | Late in seed 7 | |
|---|---|---|
| Take the round trips from the time that an offer allows | 92 | Gates refused, each refusal cost another round trip, and an idle instance then took the request anyway. Two more seeds failed |
| The router says `Ebbgate-Distant`, and clients prefer another | 0 | Kept. It refuses nothing, since the whole network may be as slow |

Our first client took a distant router for a failed one. Had all been distant, it could not have told the dead from the living, and had most been, the rest would have got
everything. So the advice has its own mark, and is heeded only from a minority. Counting late replies extended it to lossy routers: with 4.5% loss on the three busiest of 12
for five minutes, late requests fell from 32 to 1 of 33,078.

**Three failures in a row** (seed 3863). A machine is cut off; 1.3 s later, so is the one that took its answer; 0.6 s after that, the router hangs.

| Each row adds to the last | Longest wait |
|---|---|
| The copy | 4.01 s |
| The shipped logic | 3.93 s |
| A client whose answer has stalled for 1.2 s probes without waiting for silence; routers on an island count as distant | 3.06 s |
| Such a probe gets 0.3 s and four times what the last took, instead of 0.6 s | 3.03 s |
| The client says how long it has waited, and the next router gives the old run a third of what is left | 2.82 s |

The fourth row gained almost nothing: the client now arrived before the next router had found that gate silent, and spent there what it had saved. The margin is small, and a
fourth failure would pass 3 s.

After these changes, at `03f34d9`, no request of seeds 1 to 1,000 was lost, doubled or late, and the longest wait was 2.86 s; five schedules had a wrong status. We had used 400 of those seeds
to find bugs. Of 600 fresh ones, from 2,001, two had one late request each, by 0.01 and 0.35 s, and two a wrong status. Both requests came as an island formed: one offered to two of its machines
and then waited for its key's homes, and the other's commit was lost on the way to one. A machine that loses packets is also still used, since one router meets it too seldom to learn that.

## A request that engines reject

A working engine's error used to count against the engine, and the request went round six of them. Now it runs once more, on another instance if there is one, and its sender
gets the engine's words as a 400: proxies and balancers repeat a 5xx whatever its headers say. We first counted a closed connection as such an error too, for good. That ended long
answers that were broken off twice but were making progress, so only an error with a reason now counts past the next token.

## Libraries through their public interface

The link read and forged smux's private frames, and the router wrote HTTP/1.1 chunks behind net/http. Both served one aim: that the link's reader passes a token on without waking a
goroutine. Clients on TLS got none of it, since a peer can hold up TLS's write lock.

That lock is held up only if the socket beneath it waits. So the socket now spools: during a stream it sends what it can, and keeps the rest for a goroutine. The reader
can then call net/http's own `Write` and `Flush`, through TLS. With that, what we needed of smux was less than the code that got round it. The link is now five kinds of frame, a
window for each stream, and one queue, so that one write carries every stream's tokens. An idle link has one goroutine. The old design is
`bench/relay/smux.patch` (kept at `685d1cd1`), which applies at `16705d1`.

Thousands of tokens per router CPU-second, on `bench/relay` at 55,000 tokens a second. Each is the median of three alternating runs, on a busy host.

| Clients | smux, and forged chunks | Own frames, net/http | And small writes to gates made at once (a second sitting) |
|---|---|---|---|
| Plain | 145 | 125 | 129, against smux's 132 |
| TLS | 85 | 116 | 120 |
| HTTP/2 | 63 | 72 | |

A stream also went from 62 KB to 53, and on TLS from 75 to 67. Plain HTTP pays about a tenth for net/http's two buffers, which have left the cache by the next token. We expected
our own frames to win that back, and they did not; not waking a goroutine for each window update won most of it, though the ranges overlap (126 to 140, and 123 to 137).

The router's pacing of the collector stays. It uses only `debug.SetGCPercent`, and on TLS nothing else kept a stream within 64 KB beyond its 5 KB of text:

| On TLS | Paced | `GOGC=50` | `GOGC=100` |
|---|---|---|---|
| KB a stream; thousand tokens per CPU-second | 67; 116 | 73; 116 | 85; 120 |
| With 100 KB prompts | 214; 84 | 293; 105 | 357; 104 |

So it is free on ordinary prompts, and on very long ones trades a fifth of the speed for two fifths of the memory.

## What it cost

We expected less code, and got more: about 1,100 lines outside tests. The copy had been short because it left most rules out, and the drill now needs links that fall silent in
each direction, polls and attaches. A state machine is also longer than the blocking code that it replaced.

The drill is also slower. Run side by side on a full-size `larkspur-peak`, it took 24.2 CPU-seconds before the change and 26.9 after, with the collector a fifth of that: a request at a router is now
1.3 KB. Reusing those and the batches of records gave back 5%.
