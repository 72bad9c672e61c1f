# Leasing room between sites

Figures are from virtual time on simulated accelerators.

## The problem

Three sites that are called at once all want the same five receivers. Each must know its room *before* the call, since its offer rests on it and a firm cut has no second to lose.
Nothing may lead the fleet, and two sites' clocks may differ by anything.

## What we chose

A site asks each peer for room, and the peer's leader answers with a lease. The holder counts the term from when it sent the ask, and the granter from when that arrived. So no two clocks are compared.

- **The unit** is a load: requests, prompt tokens, answer tokens and KV reads a second. Each end weighs it by its own engines. We thought of requests a second, but one agent's turn is worth a hundred chats.
- **An ask has two figures:** what the site needs now, and what it would want if called. Need is served first. With one figure, the five sites that were not called would have kept most of the room.
- **Asks are divided by each peer's free room,** and a part changes only when it is 20% off. Each change moves conversations away from their caches. We did not measure the design without that band.
- **A holder asks for 1.3 times its demand.**

## How fast standby room must move

The first version had no acknowledgements: a grant counted until it lapsed, after 4 s. That is the simplest rule that is safe, and we guessed that standing grants would cover a call anyway.
They do not. All eight sites stand by for the same room, so a site's standing leases covered this share of its movable work:

| Scale | 0.04, four sites | 0.05 | 0.2 |
|---|---|---|---|
| Covered before the call | 65% | 45 to 70% | 90% |

Small sites have less, since their noise takes more of the margin under `limit_kw`. On `fleet/hold` at 0.04, with a call for 70 kW:

| Design | All work has room after | t90 | Cut at 10 s |
|---|---|---|---|
| Grants only lapse; asks each 0.5 s ("Send work to other sites as a lever of the planner") | 5 s | 12.4 s | 58 kW |
| A holder that sends nothing releases its older grants; asks each 0.25 s | Under 1 s | 10.9 s | 63 kW |

The two changes were made together, and not measured apart. A holder that *is* sending releases nothing, since a router that has missed a plan may go by the old lease.

## A change of leader

Grants are not in the ledger: that would be 28 writes a second for facts that last 4 s. A new leader could wait them out, but all work would then come home for 5 s, and its long answers would keep instances awake for minutes.
So it renews what each peer says that it holds, and raises nothing. A holder's leases go in the planner's handover. With both leaders killed in the same instant, the flow abroad falls by under a tenth.

## What the property test found

`TestNoRoomIsCountedTwice` loses, repeats and reorders messages, skews clocks, and lets a deposed leader go on granting. We had reasoned that the rules were safe. It found two races in 70 seeds, and passes 2,000 now.

1. A release dropped every grant that was *made* before the one held. But asks can pass each other, so one of those could be the answer to a later ask, still on its way. 182 was counted in a room of 150.
2. A stale ask claimed a lease that had since shrunk. A new leader renewed it, and then took its own renewal for a right to that room: 174 of 150. Now any grant that rests on the holder's word is marked,
   and the holder keeps no more than it still holds when that arrives.

## What a receiver grants

Its spare instances, up to 90% of the pool, and 90% of the power that its limits leave when it is packed. A ready receiver so pays for guests with its own readiness: its offer alone hardly moves, and it stays under `limit_kw`.

It grants nothing in a cut, or before a scheduled one. We weighed taking guests' power off the baseline of a cut with no notice, and did not: the grid's meter has that power in it, so the site would overshoot by as much.
[Sharing within an area](sharing-within-an-area.md) has the rules that make such a cut a real one.

"When it is packed" first meant 30 s after packing began. With resold traffic most instances are still held awake by a long answer then, and guests would share those, yet each was charged for waking its own.
Standing leases covered 62% of a southern site's work, and it offered 191 kW at a fifth of the size. Taking the power at 300 s gave 92% and 227 kW. Its offer alone also rose by 16 kW between those two runs, for other reasons, so the gain is about 20.

## The rules in detail, as of 0.6.0

If classes that differ have 5% of the work that may leave a pool, it grants no room there.

Each site's leader grants each peer room in each pool, for 4 s at a time, and renews that four times a second.

- All of a site's grants together fit its latency targets, its limits and its commitment, by packing alone. Their power allows for reading the guests' contexts afresh.
- Grants stand before any call, and the offer counts them. Room goes first to peers that need it now. It reaches them within a second if it only stood by, and in about 5 s if another peer was using it.
- A site grants nothing during a cut or its release, nor in the 5 minutes before a scheduled cut's baseline. It takes its grants back before it uses any other lever.
- A lease is a rate of engine time, and both sites enforce it. New requests may run 2 s ahead of it, and long conversations 6 s.
- Moved answers have a reserve besides, of 20 s of the site's room. Each peer has an equal part of it, whatever its lease.
- A guest gets no instance that is busy with prompts, which leaves a site's last room to its own requests.
- No peer gets more than the site and its other peers could read again within the recovery gap. With only one peer, long answers so limit the cut.
- No room is counted twice, and no lease compares two sites' clocks. For its first 5 s a new leader only renews what peers already hold.

Under a limit, a site grants only the power that it could give up at once and go on giving. Grants grow as guests arrive and its own work packs.
