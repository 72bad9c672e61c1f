# A slow router on an island

## The problem

A 30-minute soak with 60 random faults had 107 late requests, and waits of up to 7 s against a promise of 3. Nearly all came from one overlap: a router whose
network was already slow, with a round trip of 0.19 s, was then cut off with a tenth of the machines. Each fault alone passed. A router waits three round trips
for a gate, so every wait that had been tuned at 0.15 s was now 0.57 s, and a request met several in a row.

`scenarios/faults/slow-island.yaml` is that overlap alone, in 75 s: cut both ways, then one way, then the other.

## What was tried

Each row adds to the one before, at `--scale 0.02 --routers 8 --machines 10`, with about 3,800 requests a run. We listed each late request beside its engines' start times, and worked back to the wait that it had met.

| Change | Late in each run | Longest wait |
|---|---|---|
| None | 58 | 7.9 s |
| Start no wait for a key's home that is known to lie beyond the island | 8 to 17 | 4.1 to 5.6 s |
| A broken link no longer clears the finding that its gate is silent; waits under way end when the island is found | 8, 8 | 4.1 s |
| A router that reaches few gates hands a request on after searching for 0.8 s; offers under way end too | 2, 5 | 3.5 s |
| No commit to a gate that has proved unreachable since its offer | 0, 5 | 3.3 s |
| The hand-over comes when the client has waited 1.5 s, however that time was spent; a stream with no token yet is left | 0, 0, 0 | 2.8 s |
| A link's silence is noticed sooner while a request on it has waited 1.2 s for its first token | 0, 0, 0 | 2.3 s |

The third row mended a plain bug. When only the router's sending is cut, gates give up on it and close their links, and the closes do arrive. The router took each for proof that its
network worked, and so forgot that it was on an island just when it needed to know. Only a refused dial proves that.

Its count of late requests did not move, which hid that it had worked: no running answer was late any more, and the eight were all new requests.

The soak followed the same path: 107 late, then 1 after the second row (3.6 s), still 1 after the sixth (3.16 s), and none after the last. That one request was on a slow router that was not on the island.
Its machine was cut off before its first token, when placing it had already taken 0.7 s, and the usual 1.2 s of patience left too little to place it again.

## What failed, or was not built

- **Shortening the second look for a key, and skipping offers beyond the island,** gained nothing. We had guessed that the waits were too long. They were instead
  decided once, at their start, just before the router learned that they were hopeless.
- **Closing every link beyond the island at once** would be simpler than watching each wait. But a network that turns slow or lossy can look like an island for a moment, and all the
  router's answers would then move. Leaving only streams that have no token yet risks one prompt read twice.
- **Handing every keyed answer back at once** would also spare the island's closed instances, whose waking can undo half of a cut for a few seconds. But when most machines have
  really died, every router is in a minority, and a client that sends a key but does not resume would get an error where it now gets its answer.

## Dead gates are no island

The release's check crashed five gates in 45 s on a site of four machines, and each came back within 4 s under a new name, as a pod does. The roster keeps a dead gate for a minute, so the dead soon outnumbered the living.
Every router then took itself for an island for 27 s, though every living gate answered. It handed keyed answers back, and two clients that did not resume got `answer_interrupted`.

The first idea was to count no gate that a fresh plan has out. We did not build it: when the controllers are on the router's side of a split, their plan has the whole mainland out, and the router would keep answers that belong there.
What tells deaths from a split is that a split takes its gates together. So a gate is written off once the plan has it out while the router still reaches most gates, and counts again if the plan has it back.

The planner still counts such gates when it asks whether plans reach most of the site. That errs on the safe side, as a needless `short` until the roster drops them.

## What is left

The margin is 0.7 s, at this round trip. A slower network, or a third fault, can still pass the 3 s.
