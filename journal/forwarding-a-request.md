# Forwarding a request in one round trip

Figures are from virtual time on simulated accelerators.

## The problem

Within a site a router proposes, and then commits, so a gate that does not reply has started nothing. Between sites that would be two round trips of 35 to 70 ms, and a request may wait only one, plus 10 ms.

## Options

| Design | Why not |
|---|---|
| Propose to a remote gate, then commit | Two trips, and more for each refusal. Every router would need every site's plan, loads and links to 10,000 gates |
| Keep reservations open at the peer | A reservation is for one prompt's length and deadline |
| **Hand the request to a peer's router** | Chosen. Its search costs local hops of 0.5 ms, and it has its own plan and cache directory |

Only the last was built. The price is that a forward with no reply may have started.

## Never twice without a fault

A forward carries `DecideS`, a quarter of the first token's time. The receiver starts within that or never, and the sender waits a round trip and 0.15 s longer. So silence means a fault.
The request is then accepted for good, and runs at home. A guest never pauses past its time, and never waits for room after a failure: its first router has idle instances, and can do better.

The receiver must have a revision that the *sender* could continue, even for a new request. Otherwise the receiver's death would lose the answer.

## Wrong guesses

- **After silence, try another peer.** When a site is cut off, all its peers are silent, and it takes 0.6 s to know. Requests tried three in turn. On `fleet/faults/called-site-cut-off` at 0.04, 68 were late.
  Going straight home, on the request's own targets, left 7, all of them running answers whose gaps passed 3 s.
- **A link's round trip is its least ping.** That hides loss. At 2% loss, 59 answers moved and one was late. Now two stalled pings take a link out of use for some seconds: 6 moved, and none was late.

## What is left

- **Callers' keys did not leave** at first. [They now do](keys-across-sites.md).
- **Losing every peer at once** brings three quarters of a site's running answers home in one second. At 0.04 that was 713 answers on 70 large instances: 162 new requests were refused in 2 s, and 7 gaps passed 3 s. No answer was lost.
- **A dead site's clients** all go to the nearest site, even one in a cut. On `fleet/faults/receiver-loses-power` they doubled the called site's traffic: 24 were refused, and about 250 had gaps over 3 s. Their resumed answers were not forwarded.

[Taking work back](taking-work-back.md) deals with the last two.

## In virtual time

Tokens cross with their times when an answer ends, just before any fault that could matter, and ten times a second while a link has one. All routers' links to a peer are modelled as one, but for a router that is cut off.

## The rules in detail, as of 0.6.0

### What it costs

Over a path of 70 ms, a first token comes the round trip plus 2 ms later than at home for a prompt of 2 KB, plus 3 ms for 40 KB, and plus 7 to 12 ms for 400 KB.
Those are medians, under Reno and BBR. Under BBR one prompt of 400 KB in 30 took 230 ms more. A token takes 78 bytes on the wire.
Large prompts are compressed, and each new link carries padding, which opens TCP's window. That doubles up to 2 MiB a round trip, and stops once it queues. To measure that, as root:

```sh
ip netns add far && ip netns exec far go test ./internal/serve/router -run '^$' -bench SentAway -benchtime 15x
```
