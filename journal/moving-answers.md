# Moving a rack's answers without losing the cut

## The problem

When a tenth of the machines died in a 1,000 kW cut, 0.3.0's cut fell to 38%. Their contexts take 350 to 450 instance-seconds to read again, all within 3 s.
Each recovery tried eight open instances, refused to queue behind more than 0.3 s of prompts, and then woke one of the emptiest at random. The moved answers are the longest, so those instances stayed awake.
All figures are from simulated accelerators. [Losing a rack](earlier-figures.md#losing-a-rack-in-040) has the result at full size, and [silent-machines](silent-machines.md) says when answers leave.

## One order, in bands

Packing needs all routers to agree on which instance to fill next, and a herd is what they get when they do. The gate has the last word, so a herd costs only offers.

| Search | Why |
|---|---|
| First fit, down one shared order | Packs best, but every recovery of the site asks the first gate at the same instant |
| Windows that grow from the start of the order | The last tries scatter over the widest window |
| A fixed window, skipping instances that this router saw refuse | A router with one recovery learns too slowly to pass 200 full instances |
| **One offer to each band of the order** | No state. Busy instances are asked often enough to fill, and the ragged edge is one band wide |

Only the last was built. The order is: instances that the plan expects to be busy longest, those that stay open, other busy ones, and the empty in a fixed scattered order.

## Each change by itself

These are at a fifth of the size, on two seeds, with the planner of 0.3.0. The noise is large: which racks hold the long answers moves the least cut by 20 points.
The first row already has the faster notice and the banded overflow for new requests, which had no switch.

| Change | Two racks killed: t90 at the command | Least cut in the hold | A rack cut off: t90 | Least cut | Late, but for unavoidable |
|---|---|---|---|---|---|
| None | 7.5 to 18.8 s | 72 to 94% | 7.7 to 15.6 s | 86 to 87% | 1 |
| A recovery may queue behind any prompts | 7.2 s | 71 to 94% | 7.4 to 7.9 s | 86 to 87% | 0 |
| Its deadline is the gap, and no later | 8.3 to 16.0 s | 54 to 86% | 7.9 to 15.0 s | 80 to 87% | 1 |
| An isolated router hands answers back | No change | No change | 7.1 to 10.4 s | 91 to 93% | 0 |
| Recoveries start on the shared order | 14.2 to 21.7 s | 67 to 92% | 7.9 to 17.8 s | 87 to 88% | 0 |
| All, with the three below | 8.0 s | 63 to 91% | 7.1 to 7.6 s | 91 to 92% | 0 |
| All but yielding to long answers | 9.0 to 13.9 s | 77 to 92% | 7.1 to 7.7 s | 87 to 95% | 0 |
| All but passing over a suspect rack | 7.6 to 8.1 s | 60 to 89% | 7.1 to 7.7 s | 92 to 93% | 2 |
| All but using the engine's count of the prompt | 8.0 to 8.4 s | 59 to 91% | 7.1 to 7.7 s | 91% | 1 |

Queueing and handing back are the clear gains. The cap on the deadline costs power, and is there for the 3 s. The order does nothing until a recovery may queue.
At three tenths of the size, where the dip is deeper, the four changes together took two killed racks from 47 to 50% to 68 to 75%, and the time under 90% from 9 s to 2.7 s.
Yielding gained 7 points with four racks cut off, at two fifths of the size on one seed, and is the least certain.

## Wrong guesses

- **Recoveries were not the main cause once they were packed.** With the anchors all reading, new requests overflowed, and reached the empty instances through a band 60 wide.
  They woke 67 to 98 of 400, against 1 to 10 for recoveries. Bands that start narrow again at each cost left 40 to 58, and slower growth 12 to 27.
- **A fault at the command comes before its plan.** Packing only in a cut left those recoveries scattered, so a prepared pool packs too. The price is a longer median gap outside cuts.
- **Faster notice made islands worse at first.** A router gave up its links at 0.55 s, knew that it was isolated only just after, and in between moved answers onto its own rack.
  Its first pings are a random sample of the fleet, and now settle that before most have timed out.
- **Sending flexible overflow to the small pool** instead of waking a large instance gained one point at full size, and was dropped.

## Refusing needlessly in a burst

A burst of 1,000 prompts in a cut had 57 needless refusals in three runs. The search gave up after 36 last resorts, chosen by loads that the burst had made stale. It now asks every
instance that may be half empty, for up to 0.25 s, and there are none. A router remembers a refusal for 0.1 s, so that an overload does not repeat the whole search for each request.
Four of the five overloads keep 95% of their bound or more, and the one of long answers its 87%. But short prompts find room more easily: on Azure's lengths, long ones are
admitted 0.64 times as often, against 0.94 before. That scenario's data changed at the same time, and we did not separate the two.

## A failure at the command

With two racks killed at the command, t90 was 11.6 s on one seed. I expected a fault in the planner, but it had gone to its deepest cut within 1.4 s.
So I listed what each large instance held at 10 s. About 105 were open and 200 still had an answer from before. Another 96 to 151 were busy only with moved answers and with the new requests that those had displaced.
That is 130 to 200 kW. At the command every instance is busy, so the order's class of busy instances is 600 long, and most of them were about to empty.

These are single runs at full size on seed 1, and on seed 3 where there are two figures. Any change reshuffles a run by about 0.6 s.

| Change | t90 | Least cut in the hold |
|---|---|---|
| None | 11.4, 9.7 s | 91, 87% |
| Unlisted instances count as empty | 11.9 s | |
| And the plan lists 128 or 256, not 64 | 10.5 or 12.0 s | |
| And it lists 200, full ones too, so that the list does not work through the pool | 10.6, 9.3 s | 87, 83% |
| And moved answers leave open instances to new requests | 10.3, 9.1 s | 92, 85% |
| That, with a longer yield, narrower bands, or new requests from the other end of the order | 10.1 to 10.4 s | |
| That, listing only those likely to be busy in 20 s | 9.5 s | 81% |
| None, after the planner's last changes | 10.3, 10.6 s | 88, 92% |
| The list of 160, with or without open instances | 10.5, 9.7 s or 11.4, 9.1 s | 90, 88% or 90, 87% |
| **Flexible overflow goes to the small pool before it goes to a draining instance** | **8.9, 9.3 s** | |
| The same before it goes to any open instance but its first few | 8.9, 9.1 s | |

Twenty-odd runs went into the order, and none of it was kept. When new requests woke fewer instances, moved answers woke more: the sum stayed at 115 to 165, because the limit is prompt time.
What helped was to take prompts away. For 1.2 s, until the plan has moved all flexible work, that work competes with the moved answers. Routers already sent it down a pool before waking an empty instance, but none is empty then.
This also explains why the same idea had once gained only a point: it was judged in the hold.

## What each part costs

The [manual's table](earlier-figures.md#what-it-costs) is from commit cdc9e26, a little before the other figures, with one condition forced at a time: `Placer.Packs` false, no cost for a crowded rack in `adopt`, and `bears` true in `NeededShare`.
Firm kW is `ebbgate lab firm scenarios/production.yaml --scale 0.1` on seeds 1 to 3. Output is one seed of `overload` at 0.03 with a cut of 1,000 kW, and flexible work is three seeds of the production mix at a fifth.
Without faster notice, or without handing answers back, those last two gave the same results, and the same power sample for sample in the three holds.

The cut alone once needed 18% of flexible requests, and now needs 5%. The third that moves for racks' sake has not fallen with it, so that trade is worth weighing again.

## What is left

With only placement, two killed racks take the cut to 60 to 71%. The 370 busy instances can spare about 0.8 s each before their young answers are late, so 180 to 230 others wake, for recoveries and for the new
requests that those displace. Placement is near that limit. What helps is [less long work on the large pool](flexible-work.md#for-a-racks-sake).

With agents and four racks cut off, 118 requests were refused needlessly in five runs. In the one that I traced, every survivor but a few was full of long contexts, and one of those few held only four short answers.
One of them had moved there with 0.4 s of its gap left, and had shown a single token since, as a withheld tool call does. Its gate counted it as overdue, and so took no prompt at all.
The gap does not apply to withheld output, so such an answer should probably get a whole one when it moves. That was not tried.

With four racks cut off, status promises too little. At three tenths of the size the island's power fell from 147 to 95 kW in 10 s, and to 87 by 30 s, while the planner kept its machines at what they last drew.
It lets silent machines drain only if routers still reach them. Islands now start little work, so they could drain too, but status would then be too high for one whose clients have stayed.
