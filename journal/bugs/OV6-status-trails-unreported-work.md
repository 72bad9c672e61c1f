# Status trailed work that no report had shown

**Found by** a record of 0.6.0 under faults, and by the second check of that release. All figures are from simulated accelerators.

## Traffic that returns unheard

**How it showed.** A cut of 48 kW stood at over 80 while traffic was away. The controllers then heard no node, and traffic came back. For 3 s status gave 81 kW for as little as 44.

**Cause.** Only the meter could show the rise, and it is late.

**Fix.** Nodes hold a site to its command and no deeper, so a leader that hears nobody claims at most the cut asked.

**Test.** `TestTrafficThatReturnsUnheardIsNotClaimedAsACut`, which fails without the fix.

**Cost.** A cut that is deeper than asked is understated for that time.

## Gates that start

**How it showed.** On real processes, all four gates of a site came back together in a cut of 22 kW. Status said `holding` at 36 and 29 kW, for a true 20 and 8.

**Cause.** The gates' tests, and the answers that had waited, took 41 kW in 0.75 s. Reports were 0.4 s behind.

**Fix.** For 2 s after a gate ends a silence with an engine down, status claims at most the cut asked. If most gates have, it also takes their idle instances to be about to wake. Doing that for a single gate would make rolling restarts say `short`.

**Test.** `TestStatusAllowsForWhatStartingGatesAreAboutToDraw`, which fails without the fix. On real processes, two restarts had 8 readings that were over a tenth too high. With the fix, three restarts had none.

**Cost.** Status may say `short` for some seconds after most gates start.

## A split in mid-hold (not reproduced)

Once, two readings gave 48 kW for a true 38 to 41 as a controller, a router and a gate were split off. Neither 32 such splits in virtual time nor 5 on real processes had a reading that was a tenth too high, so nothing was changed.

## A lost peer's answers

**How it showed.** In fleet schedule 9305, status gave -18.0 kW for a true -23.7, while the cut came back by 40 kW a second.

**Cause.** The model ended the reading of those answers a plan or two before the engines did.

**Fix.** For 10 s after a peer is lost, a short cut is given as the least of its last three plans.

**Test.** `TestStatusDoesNotRunAheadAsALostPeersAnswersAreReadAgain`, which fails without the fix. No fresh schedules were run after it.

**Cost.** A cut that is coming back is shown 0.4 s late.

## What random schedules still show

These are `ebbgate lab faults` at `--scale 0.04`, of `conditions/random-faults` and `fleet/short-contexts`. Only each run's first finding of a kind was read.

| Schedules | Too low | Too high, or late |
|---|---|---|
| Before these fixes: 1,000 at one site, from 9100001 | 82 | 3 |
| After: 1,000 from 9200001 | 85 | 3 |
| Before: 108 in a fleet, from 9101 | 9 | 3 |
| After: 120 from 9301 | 29 | 3, with 9305 above |

| Schedules | What no input had yet shown |
|---|---|
| 9100720, 9100750, 9200845, 9200900 | Other load had come on about 2 s before or less, which is within the meter's delay |
| 9100334, 9200878, 9124, 9165, 9400 | A fault came after the promise for 30 s. Only 9200878 was run again without its fault, and its promise was then low |
| 9117, 9367 | The site was cut off 0.7 s before the deadline. Routers need about 0.5 s to miss a peer's pings. The plan 0.2 s before the deadline had it right, but came after the drill's last reading |

## Once more, reading every finding

These seeds start at 51000, and were used once. At one site, none of 1,000 schedules had a figure that was too high or a shortfall that was late, and 69 had one too low. Nothing was done about the meter's delay, so that is partly chance.
In a fleet, 5 of 200 were too high or late, and 43 too low.

| Schedule | What status said | Why |
|---|---|---|
| 51091 | A promise of 53.7 kW, for 35.5 | The site's links were delayed 0.8 s after the deadline. No input could have told |
| 51059 | `holding`, at 45.6 of 52 kW | The site was cut off 0.9 s before the deadline. It said `short` at the deadline itself, after the drill's last reading |
| 51136 | `shedding`, at 43.5 kW | Its leader was paused 1 s before the deadline. The next said `short` 0.2 s before it, also after that reading |
| 51140 | 21.4 kW, for 18.9 | Power rose by 5 kW within one plan, as delayed links were given up. The next plan had it |
| 51113 | -8.2 kW, for -10.0 | The site had just got its power back, and [its baseline was 2.6 kW too high](X9406-stale-floor-after-a-long-outage.md). Its inputs could have told, and it is fixed |

The middle three are within one plan of the truth. A period shorter than 0.2 s would narrow that, but never close it.
All 200 were run again with that fix. The other four were as before, and no new one was too high or late.

## A promise that later traffic undid, in CI

Admission's fixes moved every seed's draws, and `faults/gates-without-controllers` then promised 20.5 kW on seed 5, for a true 18.5. Its cut was 2.7 times the offer and rightly `short`, and traffic rose 5 s after the promise.
On 60 unused seeds at a fiftieth of the size, 0.6.0 had one such promise (20.7 for 18.4), and this release none. So it is C5, and not new. A wider margin would make most such promises too low, and was not built.
That scenario has the traffic of the two whose budget covered this miss, so it now shares their budget, which is unchanged. That is one more place where CI tolerates a promise up to 25% too high. As its second reader asked, that holds only for the small fleet, and for two of six seeds.

`workloads/mooncake` on seed 2 likewise gave its cut as 0.7 kW at the deadline, for a true 0.6. Its power swings by 2 kW between plans, as huge prompts wake instances.

| At a fiftieth, on 100 unused seeds | Too high | Too low |
|---|---|---|
| 0.6.0 | 6 | 58 |
| This release | 2 | 51 |
| Less the figure's last step between plans | 2 | 52 |
| At most a tenth over the least of the last three plans | 2 | 52 |

The last form passes seed 2, and mends no other, so keeping it would have been fitting to one seed. A margin of one instance's waking is untried, and would make every cut of under 11 kW too low.
So that scenario shares the same budget, for an excess of up to 2 kW in its small fleet, on two of six seeds. Nobody else has read that change.
