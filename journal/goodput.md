# Goodput on a busy pool

All figures are from simulated accelerators, in virtual time unless they say otherwise. Rates are requests a second for each large instance.
The traffic is conversations of 2 to 8 turns: a first message of about 1,000 tokens, later ones of 300, and answers of 150. In **shared** traffic each opens with one of four
system prompts of 2,000 tokens. In **unshared** traffic those 2,000 tokens are its own. The rate climbs for 60 s and holds for 120. "Missed" is refused or late, of all requests.
"0.5.0" is the tree from which this work began, which had that release's placement and admission.

## The problem

Beside HAProxy's consistent hash, 0.5.0 served 12% less on real processes, and its cache hits fell just when it needed them. In virtual time it was worse.
`hashed` is a new rival that models HAProxy, and `spread` is the sticky rival, which has Ebbgate's gates.

| 16 instances: missed, and prompt tokens cached | 0.5.0 | `spread` | `hashed` |
|---|---|---|---|
| Shared, 7 | 5.4%, 75% | 0, 87% | 0.1%, 86% |
| Shared, 8 | 14%, 71% | 10%, 75% | 0, 86% |
| Shared, 9 | 18%, 73% | 17%, 74% | 2.2%, 86% |
| Unshared, 4 | 22%, 28% | 8%, 63% | 1.8%, 69% |
| Unshared, 6 | 52%, 9% | 50%, 10% | 29%, 70% |
| Unshared, 4, on 96 instances | 32%, 6% | 0, 78% | 0.9%, 68% |

## The roofline

With no text read twice, a mean request adds about 440 tokens of prefill, which is 31 ms. Its 150 steps add 0.075 ms each, and 0.10 ms for its 4,200 tokens of KV memory, which is 26 ms.
A step's fixed 16.4 ms leave 67% of the 50 ms target for such work. So an instance can serve 0.67 / 0.057 = **11.7** a second: 187 on 16 instances, and 1,120 on 96.
Unshared, each conversation reads 2,000 tokens more, and the roofline is **7.8**: 125 and 750. Running answers then hold 370,000 tokens of the 450,000, so memory is nearly a limit too.
`bench/goodput` works this out from the arrivals. 0.5.0 reached about 55% and under 45% of it.

## Why it refused

I counted each proposal by its kind and by the test that refused it. My guess had been that lanes were to blame. They were a small part, as `spread` shows.

1. **A miss causes misses.** A turn costs 23 ms of prefill at home, and 150 to 300 ms elsewhere. One that its home refused went elsewhere at once, and so filled another turn's home.
2. **The room kept for a lost machine** gave 99% of the refused proposals on 16 instances with shared prompts. It counted every answer's system prompt as text that an heir would read.
3. **Fairness to long prompts** tested each prompt as if it were the longest lately refused. So a cached turn was refused as if it were a miss, and then became one.
4. **Homes passed for crowded.** The test went by the Open lane's mean load, and with short answers that lane is nearly empty.
5. **Keepers** took up to a tenth of the pool, and each conversation that grew past 7,000 tokens was read again to move to one.

## What each change gains alone

Each row is 0.5.0 with that one change, on 16 instances and seed 1. Cells are the share missed.

| Change | Shared, 8 | Shared, 12 | Unshared, 4 | Unshared, 6 |
|---|---|---|---|---|
| None | 13.9% | 31.7% | 22.0% | 51.8% |
| A short turn waits up to 0.5 s for its home | 1.6% | 28.4% | 1.5% | 4.9% |
| A turn at its home is not tested as a long prompt | 13.2% | 31.6% | 9.2% | 23.7% |
| The queue does not count against it in the room for a loss | 0.5% | 29.2% | 14.4% | 50.9% |
| A crowded home is judged against the busy instances | 10.9% | 31.6% | 14.7% | 49.2% |
| No room is kept for reading a shared system prompt | **33.0%** | **53.6%** | 22.0% | 51.8% |
| All five, and no lanes in a pool over half full | 0.9% at 10 | 11.0% | Not run | 0.4% |

The smaller reserve is harmful alone. The larger one had stopped the pool short of the point where misses run away. With the waiting and the unpadded test, it takes shared traffic at 9 from 8% missed to none.

These came later, and were measured on top of the five:

| Change | Gain |
|---|---|
| A long context stays on a home that is over a quarter full | Shared, 9: the median token from 41.5 to 37.0 ms, against 35.2 with no lanes |
| Keepers get only their work's share of a busy pool | Unshared, 6: missed from 1.2 to 0.35%. Shared, 10: from 1.6 to 1.0% |
| [A system prompt counts once in the gate's picture](trusting-a-cache.md) | Shared, 10: missed from 1.1% to 0.01%, and hits from 85.6 to 88.2% |

The two keeper rules replaced "no lanes in a pool over half full". That gained as much, but would have taken the offer from any busy site, also where lanes cost nothing.

## The trade-off: room for a loss

The best goodput came from exempting every returning turn from that room (commit "Exempt every returning turn from the room kept for a loss"). Each run below loses a machine or an engine four times.

| Returning turns | Missed at shared 10, with no fault | Late in faulty runs |
|---|---|---|
| Held to all of it | 4.3% | None in 12 runs |
| Exempt | 0.7% | 2 in 12 runs; one gap of 3.09 s |
| **Held to it, but for the prompts that wait ahead** | 0.9% | None in 36 runs; the longest gap 2.9 s |

The other late answer of the exempt runs may have come from [the error in speed](trusting-a-cache.md#hits-that-passed-for-a-fast-engine) that was found later.
One run of a variant below, with 15% more reserve, had a gap of 4.3 s, which I did not trace.

## What did not help

- **More choices for a new conversation.** The best of 4 or 8 instances did no better than the better of two. Nor did leaving prompt work out of the load.
- **A longer wait for the home.** Waits of 0.4, 0.7 and 1 s were within the noise of each other.
- **Letting every request wait 0.5 s for room.** It saves about one point of misses past the limit, for up to three times the proposals.
- **Headroom for returning turns,** in four forms: 15 to 30% more reserve for new conversations, 0.15 to 0.5 s more slack, a cap on their KV memory, and a pause after a home refuses.
  On 48 instances at 10.5 the best took misses from 4.5 to 2.6%. On 16 it took them from 1.5 to 2.2%. None raised the rate at which misses begin, so none was kept.

## The slow median

On real processes, plain chat at 8.75 had a median token 26 to 35% slower than under least-connections. In steady virtual time it is within 1% of spreading's at every rate from 3 to 11, and after steps of load.
It showed only from a cold start: 38 ms against 26 at 6.25, over the first 25 s. Lengths are then guesses, which are long, so the planner packed for answers that never came.
On 200 instances it is 15% slower, and 12% on `workloads/patel`. A large new tenant on an old, busy site may meet the same thing; that was not measured.

The commit "Spread a busy pool while its traffic is new" ends it: a pool that those guesses put at over half full spreads for its first 30 s, and its median is then spreading's. The reference runs did not change.
It made [X4793](bugs/X4793-status-ahead-of-a-steep-fall.md) commoner, and was left out until that was fixed.

## Where it stands

[The docs](../docs/results.md#a-busy-pool) have the goodput, on seeds that nothing was tuned on. Between the rates tried, 1% is missed at about 9.9 against the hash's 8.4, and unshared at 6.0 against 3.7.
That is 85% and 77% of the roofline. With shared prompts the aim of 20% more than the hash is just missed.

What is left is the spread of load between instances, and memory. Near 50 ms a token, running answers leave the cache too little for slow thinkers, and each miss slows the steps again.
So 48 instances, which keep little room for a loss, saturate at about 10.2, a little under 16. On 96, nobody is missed at 10, or 0.02% unshared at 7. On 16 instances with unshared prompts, the room for a loss is the limit.

[Small pools](small-pools.md) has later work, and a roofline that allows for memory.

## On real processes

Each run had four cores of an idle 32-core machine. These are the shares missed, by seed. Ebbgate's misses were all refusals, and HAProxy's were late or lost answers.
An answer that was both counted twice then. That overstates HAProxy's share by up to 2.5 points at 10, and 0.4 with an engine killed.
They are from before [grouping by system prompt](grouping-by-opening.md) and the last fixes to the gate's picture of its cache, which in virtual time took this goodput from 9.9 to 9.8.

| Rate | Ebbgate, % | HAProxy, % |
|---|---|---|
| Shared, 7.5 | 0, 0 | 0.3, 0.2 |
| Shared, 8 | 0, 0, 0 | 0.8, 0.7, 7.6 |
| Shared, 8.5 | 0, 0 | 7.3, 6.6 |
| Shared, 9 | 0, 0, 0.2 | 59, 77, 79 |
| Shared, 9.5 | 0.3, 0.7 | 82, 88 |
| Shared, 10 | 3.7, 4.5, 5.1 | 100, 93, 98 |
| Unshared, 3 | 0, 0, 0 | 0.4, 0.8, 0.9 |
| Unshared, 3.5 | 0, 0, 0 | 1.6, 1.5, 2.5 |
| Unshared, 5 | 0, 0, 0.1 | 15, 14, 17 |
| Unshared, 6 | 1.7, 1.9, 2.0 | 67, 62, 70 |
| Shared, 8, with an engine killed | 0 to 0.2 | 1.7 to 21 |

Seed 14's shared runs are left out. The host took CPU away from them, and the scorer marked all four of Ebbgate's invalid. At 7.5, 8.5, 9.5 and 10.5, Ebbgate then missed 13, 23, 27 and 41%,
with 293 late at 7.5. HAProxy missed 0.2, 48, 86 and 100%. So at 7.5, short of CPU, Ebbgate did far worse.
