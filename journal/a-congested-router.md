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

## Not built, and what is left

- **Pacing dials after a wide loss.** Links that are kept need no dial. Paced dials would slow the return from a real partition, and dials into it would use up the turns.
- **The growth of the router's queue as a sign.** Its estimate leads by up to six times, so a step to 190 ms would have counted, and `faults/slow-island` needs its 0.5 s.
- A step of over 1.2 s toward the gates outlasts their 2 s before any pulse can ask for patience. A queue that builds up does not.
- If some links stay prompt for half a second while most bring nothing at all, that is an island as far as anyone can tell.
- A machine that dies while its router is congested is left after up to 4 s, which is past the gap.
