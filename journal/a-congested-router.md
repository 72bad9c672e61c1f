# A router whose own path is slow

On separate machines, three routers' path slowed to 1 or 2 s. They gave up 85% of their links, took three times their CPU to connect again,
and 154 answers ran twice (FS5, in [the first report](where-the-time-goes-0.7.md)). All figures here are from simulated accelerators.

## Why

A path that slows down and a path that is cut look the same at first: most links fall silent together. Three rules took that for a failure.

1. `SharedFailure` saw a wide silence while some link was still heard, took it for an island, and gave links up after 0.5 s. At the start of a step in delay, some link always is still heard.
2. With no link heard, each was given up alone after 0.6 to 1.1 s, though there was nowhere to move its answers to.
3. Pings timed out, so the router believed itself on an island, and left every stream that had no token yet. Gates that it had not pinged yet passed for the island. This made most of the second runs in small drills, with no link given up at all.

## What was built

Silence counts against a gate only while some other gate shows that the path works.

| The router sees | It waits |
|---|---|
| A wide silence, and other links heard in the last 0.3 s | 0.5 s, as before |
| No link heard | Up to 1.5 s, and less if that would leave an answer under a second to reach another router |
| Bytes on a link that had been part of a wide silence, or five replies in a row that took over 0.6 s | Until 2 s after the last such sign, and at most 4 s |

- Pings are now listened for up to 4 s. One that late says only that the path is slow: its gate stays down, and new requests still go to other routers.
- 0.6 s is where a move's three round trips no longer fit in the gap of 3 s, so waiting loses nothing.
- A congested router marks its pulses as one that is short of CPU does. Its gates then wait 4 s in place of 2, and so do those of 0.7.0.
- A gate is beyond an island only once another has answered a request that left after it failed.
- Links to other sites keep the old rules. When those fall silent together, it is the peer that has gone.

## Measured

Real processes: 20 machines, 2 routers and 866 requests, with one router's path slowed for 8 s. The two builds ran side by side, once for each row.

| Round trip | Slowed | Links given up: before, after | Answers that ran twice | Clients that changed router or engine |
|---|---|---|---|---|
| 1 s | To gates and clients | 0, 0 | 4, **0** | 12, 12 |
| 1.5 s | To gates | 0, 0 | 3, **0** | 10, 8 |
| 2 s | To gates | 21, **0** | 2, **0** | 46, 7 |
| 2 s | To gates and clients | 54, **0** | 4, **0** | 109, 7 |

The drill's clients have keys, so most answers whose link was given up were joined again from the other router. With no key, each would have run again.
A router that is cut off hands its keyed answers back within 2 s (`TestARouterThatIsCutOffHandsItsAnswersBackInTime`), up to 0.5 s later than before.

## The first fix was not enough

On 84 machines, with those rules, one router's host lost half of its cores to its hypervisor. Its echoes took 0.1 to 2.8 s, unevenly by peer. It gave up 171 links, and 574 of its answers ran twice, though all had keys.

The records show that 559 of them were stopped by 188 gates within the same 0.7 s, and that every second run began after its first had stopped. So the repeats did not miss live runs: the runs were gone.
A gate stops a keyed run that nobody has read for 3 s. About a fifth of the router's links seem to have stalled at once, and their clients reached another router up to 11 s after that time had run out.
The rules above had not called this congestion, since under a quarter of the links were silent, and the usual round trip was 0.2 s. The router's own warning had stood for 30 s.

- A router now marks its pulses from the moment that it refuses requests for its queue. No word gets through once a link has stalled.
- A gate keeps the keyed runs of such a router for 13 s, as it does when it is short of CPU itself. The price is that an answer that is really cancelled then runs 10 s longer.
- Beside that queue, one link that comes back from a silence is a sign of congestion, and the sign holds for as long as the queue stands. With a hold of 2 s, a stall of 2.5 s outlasted it.

Real processes, with 12 machines: one router's path gets a round trip of 0.12 s and loses 12% of its packets, the router is paused three times, and a quarter of its links then stall for 3 s. The builds ran side by side, on three seeds.

| | Links given up | Answers that ran twice | Late | Longest gap, s |
|---|---|---|---|---|
| 0.7.0 | 10, 7, 5 | 47, 30, 22 | 0, 0, 15 | 2.8, 2.9, 3.8 |
| The first fix | 2, 1, 1 | 4, 6, 3 | 9, 7, 11 | 5.6, 3.1, 3.3 |
| Both | **5**, 0, 0 | **31**, 0, 0 | 0, 10, 12 | 3.0, 3.1, 3.3 |

**Waiting makes answers late that moving would have kept on time.** That is the trade, and a stall of 3 s is about its worst case. On the first seed the router moved its answers, in time. We did not trace why; a delay that holds steady for 2 s counts as distance, and no longer as a queue.
The second fix has not run on separate machines.

## Not built, and what is left

- **Pacing dials after a wide loss.** Links that are kept need no dial. Paced dials would slow the return from a real partition, and dials into it would use up the turns.
- **The growth of the router's queue as a sign.** Its estimate leads by up to six times, so a step to 190 ms would have counted, and `faults/slow-island` needs its 0.5 s.
- A step of over 1.2 s toward the gates outlasts their 2 s before any pulse can ask for patience. A queue that builds up does not.
- If some links stay prompt for half a second while most bring nothing at all, that is an island as far as anyone can tell.
- A gate's host that stalls for a second with no warning still has its answers moved, since the gap of 3 s leaves no time to find out whether it will be back. [Most give warning](a-stalling-gate.md).
- A machine that dies while its router is congested is left after up to 4 s, which is past the gap.
