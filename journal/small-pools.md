# Goodput on small pools, and hits in an overload

All figures are from simulated accelerators in virtual time, on the conversations of [Goodput on a busy pool](goodput.md), with one instance to a machine. Rates are requests a second for each instance.
A run with faults has six, 19 s apart. The losing variants were switches on a scratch copy, and are kept as a patch in the commit "Keep the variants tried for small pools, saving and waiting".

## The problem

On 8 instances with shared prompts we served 13% less than a consistent hash, and on 6, which nobody had tried, 28% less. Nearly all refusals were for the time that is kept to read a lost machine's answers.
[Keeping less](checking-the-busy-site.md#goodput-on-4-or-8-instances-not-changed) had made answers late, so that looked like the price of the promise. Most of it was not.

## Three causes

1. **Lanes have whole instances.** Printing each instance's load showed one of eight with 5 to 10 answers for half a minute, beside seven with 50. It was the Open lane.
2. **Gates kept 1.6 s to notice a failure,** though eight silent streams show a hang in 1.1 s.
3. **Moved answers waited while their heirs stood idle.** In a pool with lanes, short contexts yield for up to 0.5 s so that long ones pack first. That is free among 500 machines. Among eight, reading needs all the time there is, and new work took what they left.
   This was why the second cause had seemed necessary. With `placement: spread`, nobody was late at 1.2 s.

| Missed with no fault, four seeds | 4 instances at 8.7 | 8 at 8 | 8 at 8.5 |
|---|---|---|---|
| The hash | 1.0% | | 1.3% |
| Before | 1.0% | 3.7% | 11.1% |
| No lanes unless the pool has two more instances to spare | 0.16% | 1.9% | 10.7% |
| No lanes at all | 0.16% | 1.3% | 9.0% |
| A quick request takes an Open instance that is emptier | 0.14% | 1.0% | 9.0% |
| 1.2 s to notice, alone | | | 1.05% |
| **The last two** | 0.18% | | 0.19% |

Sharing gains as much as giving up lanes, and costs no readiness.

| Late in 24 hangs of an engine, at 8.5 | 6 instances | 7 | 8 |
|---|---|---|---|
| Before | 8 | 8 | 0 |
| Sharing, and 1.2 s | 119 | 49 | 33 |
| **And answers yield only the time that reading leaves** (36 hangs) | 0 | 5 | 0 |

A frozen machine says nothing, so no gate held back new work for it. Now a proposal that times out does that, for 0.5 s. In 288 freezes of overloaded pools, late answers went from 3 before this work, to 11, to 1.
Doing so for 1 s after any failed gate gave `overload-small-site` 511 needless refusals in 120 runs. As shipped it has none, and one late answer where it had none.

Whether the time is worth keeping at all is still judged at 1.6 s. Judged at 1.2, as in the table above, four instances began to keep it, and their goodput fell to 7.4.
As shipped, 24 hangs made 11 answers late on six instances and 8 on seven, about as before.

## Five to seven instances: not level

Here the promise does cost goodput. Six instances at 8.5 each hold 6.8 s of reading, which is 1.6 s for each heir with its steps, of the 1.8 s that a hang leaves. The pool's load wanders by more than that margin.
The hash keeps no time, and loses those answers. Four instances cannot buy the promise at any useful load, so they keep nothing, and answers are late after a failure, as they were. Five do a little of both.

| Tried on 6 instances at 8.5 | Missed with no fault | Late in 24 hangs |
|---|---|---|
| **As shipped** | 14% | 11 |
| The best of eight instances for a new conversation | 16% | 3 |
| New conversations stop at 90% of the time, and the queue does not count | 17% | 6 |
| Turns at home get 0.3 s more, with the best of eight | 7% | 16 |
| The time is given up sooner | 1.4% | 105 |
| A hang is declared after 0.6 s (36 hangs) | 3.8% | 1 |

The last is the only real gain, and would make seven level. We did not take it: a real engine's long step or garbage collection would then move all of its answers.
Letting heirs read the prompts ahead, while the hang is only suspected, would gain as much without that risk. It was not built. Holding back new work while a moved answer searches, and ordering moved answers by length, gained nothing.

## Hits collapsed in an overload

With less time kept, 16 instances on 200 system prompts refused 55% at a rate of 12, where they had refused 28%. On 32 instances it had been 57% all along, and is now 36%.
Misses slow the steps, so answers hold more memory, and the cache has less. The time kept for a loss had been stopping small pools short of that by accident.

Now an instance that depends on its cache refuses a request that mostly misses, once its answers hold over 60% of its memory and the pool has lately refused somebody.

| Missed, two seeds | Lone requests at 10.3 | At 12 | Conversations on 32 at 10.5 | Answers of 500 tokens at 3.4 |
|---|---|---|---|---|
| No such rule | 14.7% | 55% | 8.4% | 1.9% |
| 70%, for every request without a home | | 55% | | |
| 70%, for misses | | 27% | | |
| **60%** | 2.3% | 17% | 4.8% | 3.0% |
| 55% | 1.2% | 13% | 4.7% | 3.3% |
| 55%, also with no overload | 0.4% | 13% | 4.4% | 2.5% |

60% is where an instance counts as roomy elsewhere. Without the overload it would also keep a cut from packing.

## Where it stands

Goodput, by bisection to 2%, on seeds 51 and 52, which nothing was tuned on. The 96 instances are one seed, at rates 0.5 apart.

| Instances | 4 | 5 | 6 | 7 | 8 | 12 | 16 | 32 | 96 |
|---|---|---|---|---|---|---|---|---|---|
| Shared prompts: before | 8.4 | 6.9 | 6.4 | 6.7 | 7.1 | 9.1 | 9.7 | | |
| **Now** | 9.6 | 7.6 | 7.2 | 7.8 | 8.4 | 9.7 | 9.7 | 9.8 | 9.5 to 10 |
| The hash | 8.8 | 8.6 | 8.6 | 8.4 | 7.9 | 8.3 | 8.3 | 8.6 | 8.5 |
| No shared text: **now** | 3.9 | 3.8 | 3.9 | | 4.7 | | 6.4 | | 7 |
| The hash | 2.6 | 2.7 | 3.2 | | 3.4 | | 3.6 | | 3.5 to 4 |
| 200 prompts of 4,000 tokens, of uneven popularity: **now** | 4.7 | | 4.4 | | 4.8 | | 6.4 | | |
| The hash | 3.6 | | 3.3 | | 3.9 | | 4.1 | | |
| Lone requests on those: **now** | 4.2 | | | | 6.9 | | 9.7 | | |
| The hash | 3.4 | | | | 3.5 | | 3.8 | | |

On 4 and 8 instances we are 3 and 11% ahead with slow thinkers, and level with answers of 500 tokens.

One run on real processes, on a shared host, had 8 instances at 8.5. Ebbgate refused 7.6% and made nobody late, and behind HAProxy 32% were late. In virtual time that seed gave 2.3 and 6.4%.

From 12 instances on the lead stays at 15 to 17%, and the aim of 20% is missed. Keeping no time for a loss gains nothing there.
The roofline of 11.7 assumes that no context is pushed out. A model with one pooled cache, even load and every token at 50 ms gives **10.6** once they are, and we reach 92% of that. With no shared text it stays at 7.8.

## Found on the way

A last resort may take prompts at their likely lengths. It left their doubted work out of the stall, and then took it off again, or moved their deadlines by it.
A turn that had waited 1.5 s was accepted with 0.59 s left for 0.78 s of work. In `overload-azure`, 11 requests in 24 runs were late by 0.01 s. Now none is.

In a surge of long prompts on 300 instances, one that had just read a very long prompt still reported over four fifths of a full load, so no search asked it for half a second.
Requests were refused beside it on 9 seeds of 16, and on 4 of 8 before this work. Asking up to 85% left 3 of 16, and **up to 90%** leaves 1. As many prompt tokens are admitted, with 4% more refusals, and that drill takes a quarter more CPU.

A site of 20 large instances had bid nothing beside a spike of over five times its traffic. It then bid 11 kW, which that spike broke. Bids drilled a spike only as the cut falls due, and now also 15 s later.
