# Gathering the longest answers at a site that saves power

**Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md). The keepers that this entry speaks of were deleted in 0.8.0.

Figures are from virtual time on simulated accelerators, in kW at a fifth of the size. Each row is one run.

## The problem

Three saving sites must cut 900 kW by 300 s after a call. They reached 886 and just under 900 on two seeds, since [a lower baseline](saving-power.md#what-the-last-gain-costs-a-fleet) left less to cut. Nobody had measured what was still awake by then.

We called one of the sites for more than it can give, beside two nearly idle receivers. That costs about a sixth of a fleet's run. These are its instances from 270 to 300 s after the call, on seed 31. Each large one that is awake costs at least 1.25 kW, and a fifth more in cooling.

| Large instances | Awake | Answers | Why |
|---|---|---|---|
| Open and Heavy lanes | 9.1 | 575 | The work that may not leave needs 22 instances, and room for its bursts 9 more |
| Quick lane | 22.3 | 327 | The same |
| Keepers | 9.9 of 18 | 14 | Long contexts that may not leave |
| **Closed** | 16.9 | 40 | Answers that could have left, but began before the cut was whole |

The small pool had about 9 awake, for 4 kW. Leases and the levers were all at 1 from 30 s on, in the whole fleet too. So neither the bound on taking work back nor any margin held the cut back.

Those last answers are reasoning of 15,000 to 31,000 tokens. Before the call they are spread over the Open lane's 60 instances, where the cut needs 31. They can be foreseen: two keys make a fifth of the pool's tokens, and 93% of those past an answer's 15,000th.

## What failed

These runs have the call at 200 s, so fewer long answers have built up. The site's power is from 280 to 310 s after it. The switches are in the commit "Try four other ways to deepen a long cut".

| Change | kW | Closed but awake |
|---|---|---|
| None | 911.4 | 11.0 |
| Half the room for bursts, and overflow wakes no idle keeper | 907.0 | 12.8 |
| That, and overflow tries keepers before closed instances | 910.9 | 15.3 |
| The same with no room for bursts | 919.8 | 24.7 |
| The second row, and closed instances with long answers become the keepers | 905.0 | 2.0, but 17 keepers for 8 |
| Only this: before the call, a Heavy lane for the requests that are most work | 907.8 | 8.4 |

Our wrong guess was that the lanes were too loose. But a lane's instance that is closed still has its long answers, and any work that overflows there slows them, so it stays awake for longer.
Moving the keepers also took long turns' hits from about 65% to 58%.

Choosing by work gathered long prompts, and not the long answers. It did raise the offer at the call from 137 to 161, on a baseline 4 kW higher. That is one moment of one run, and was not followed up.

## What ships

Before any call, the Open lane's answers that are expected to last longest go to the Heavy lane, which runs at the Open lane's pace. Its size is a share of what the deepest cut would keep awake. The call here is at 420 s.

| Share | Mean of the 120 s before | Mean offer | 150 to 180 s after | 270 to 300 s after | Closed but awake then |
|---|---|---|---|---|---|
| None | 1,213.8 | 135 | 951.1 | 924.0 | 16.9 |
| **0.6** | 1,216.5 | 143 | 929.6 | 906.2 | 3.4 |
| 0.9 | 1,219.1 | 138 | 937.8 | 907.4 | 4.2 |
| 0.6, with half the room for bursts and no idle keeper woken | 1,216.5 | 143 | 928.8 | 904.7 | 6.2 |

The last row's further 1.5 kW was not worth a change to every cut. A third lane may cost 0.2% all year, which one run cannot tell from chance. So a site has it only while it holds leases, and only if its deepest cut needs fewer instances than its Open lane has.
Answers that should end within 30 s are never gathered. Those last two bounds were added after this table, and before the next.

| The whole fleet | Baseline | On offer | Enough for, of 420 / 660 / 900 |
|---|---|---|---|
| Seed 31, at `a1084653` | 3,628 | 369 | 473 / 698 / 886 |
| Now | 3,627 | 367 | 473 / 712 / 910 |
| Seed 33, at `a1084653` | 3,623 | 355 | 485 / 674 / just under 900 |
| Now | 3,639 | 413 | 483 / 720 / 912 |

Nobody was late or refused. Other commits came between each pair, and seed 31 was used to choose the design. Sites steer to what is asked, so 910 need not be their most: 18 kW a site would make it about 940, which was not run.

## What is left

- Where the longest answers cannot be told from the rest, as behind a reseller, there is nothing to gather.
- Latency was compared with and without the lane, but not with spreading. On seed 33, before any call, one site drew 1,200.2 kW for 1,200.1. Its large pool's median and long median were the same, and each pool's p99 was 2% higher.
- The offer is still under 420.
- The built-in `fleet/save` misses all three steps on seed 31, with 398 / 651 / 870 and 215 on offer. That run also has later changes to grants, and we have no run of the same code without the lane.
- About 10 keepers stay awake for 14 answers, which is now the largest waste.
