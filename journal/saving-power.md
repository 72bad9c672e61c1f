# Saving power between cuts

Figures are from virtual time on simulated accelerators, at a fifth of Larkspur with power multiplied by five. "Eight hours" are 0, 3 and so on to 21 of the real day, on which the design was tuned.
The other sixteen were drawn with another seed, and first played at the end. Latency is a multiple of plain spreading's on the same traffic. Nobody was late or refused in any run.

## The problem

The default draws what spreading would, so that there is something to cut. That is about 1,400 kW more than the work needs, all year, and 0.5.0 called it 819.
It could pack, but only with an hourly commitment of 0, and wide latency allowances then made it spread again.

## What each change gave

These are the first 10 minutes of the eight hours, where spreading draws 6,143 kW.

| Change, on top of those above it | Allowances of 1.6: kW | Large pool's p99 | Small pool's | Allowances of 10: kW |
|---|---|---|---|---|
| No readiness, and memory sized at the pace that it allows | 4,666 | 2.1 to 3.9 | 2.4 to 3.7 | 4,618 |
| Brief requests run alone, with a loop on the tail | 4,706 | 1.0 to 1.5 | 1.4 | 4,614 |
| No cohorts, and no allowance past the latency target | 4,710 | 1.0 to 1.55 | 1.4 | 4,574 |
| No Heavy lane for long answers, whose median was 1.64 and is now 1.58 | 4,721 | 1.1 to 1.56 | 1.4 | |

### Packing broke the tail allowance

Our wrong guess was that `save` needed only a new default. The first row meets the goal of 23%, but its 99th percentile is two to four times spreading's, where 1.6 is allowed.
In hour 12, 98% of the large pool's slowest hundredth were answers of 2 to 4 tokens. On a packed instance a third of the time goes on prompts, so such an answer often waits for a whole one. No pace for a lane mends that.

Alone on an idle instance, a request costs its own time and no more. For a long prompt with a short answer that is *less* than its share of a packed instance, where a second of prefill takes up over two seconds of room.
So a request is **brief** if running alone wastes under some bound, and routers send it to any closed instance that is empty. On five hours:

| Bound | kW | Large pool's p99 | Small pool's |
|---|---|---|---|
| Nothing is brief | 4,698 | 2.1 to 3.9 | 2.4 to 3.7 |
| 0 s: only where it saves power | 4,684 | 2.1 to 3.2 | 2.4 to 3.7 |
| 0.15 s | 4,706 | 1.1 to 1.8 | 1.5 to 1.8 |
| 0.5 s | 4,765 | 1.0 to 1.5 | 1.2 to 1.4 |

No one bound suits every hour, so a loop follows the tail. In hour 9 that loop ran away: brief requests used up the idle instances, fell back on lanes that had no room for them, and made the tail worse.
162 instances were busy where 43 were planned. They may now keep at most a fifth of the closed instances busy, which took that hour from 4,836 kW to 4,750.

### Wide allowances had two faults

KV memory was sized at the allowed pace, which a full instance never reaches. That one was known. With it mended, hour 3 still drew more with allowances of 10 than of 1.6:
cohorts are sized by the allowed median, and 80 instances were collecting them. They buy only readiness, so a site that keeps none has none. That hour fell from 4,922 kW to 4,638.
The first fault also made the offer 0 under a lax `per_token_ms`.

## The result

Each hour was played for 23 minutes.

| | Eight hours | The other sixteen | All 24 |
|---|---|---|---|
| `save`, with the changes above: kW, and the share under spreading | 4,730, 23.1% | 4,787, 22.4% | 4,768, 22.6% |
| **Shipped:** that, on the fastest instances | 4,724, 23.2% | 4,781, 22.5% | 4,762, 22.7% |
| The first row with allowances of 10 | 4,584, 25.4% | 4,624, 25.0% | 4,611, 25.1% |

We expected 35 kW from keeping the fastest instances awake, and got 6: lanes are sized for a typical instance, so the speed went into latency instead.
That was still worth having. Without it, three hours had a median of long answers at 1.61 or 1.62. With it none is over 1.58, though one hour's tail is 1.63.
It was the only choice made after the sixteen hours had been seen. It rests on instances that differ by up to 5%, which the simulator assumes.

The least possible power for the eight hours, by a fluid model, is 4,506 kW, so wide allowances are within 1.7% of it.

**With the default allowances, the day misses the goal of 23% by 0.3 points.** Keeping the tail costs about 0.9. We kept the tail, since an allowance is a promise to users.
A loop that rose half as fast gave 0.2 points more, and a tail of 1.68.

## Readiness

A ready site has no packed lanes to measure, so `readiness_kw` models them as one lane at the allowed median, with 12% more instances for brief requests, stray answers and rounding.
With 25% it read 1 to 9% low on the eight hours and the production mix, and a grid should not be told of less than there is. With 12%, on six hours that had no part in that choice, it was from 4% low to 5% high. On `workloads/long-answers`, measured before its answers have built up, it reads a fifth high.

## A commitment, and notice

The loop that follows a commitment is the one that ready sites have. For 600 kW on plain chat, it keeps on about 625.

A scheduled cut counts as a commitment from five minutes before its baseline. At first the site began to shed as soon as the cut was barely in reach: 170 s early, with all flexible work downgraded.
It now waits until the cut is firm or its baseline has stopped rising, and then begins under 20 s early and moves a quarter.

Cooling remembers that readiness. After a hold of only a minute, the release peaks 0.8 to 1.05% over the same traffic with no command, where 1% is allowed.

## The offer of a site that saves

With no commitment, the production mix was firm for about 125 kW, but status offered 15. Brief requests run on instances that no allocation counts, so the forecast learned their power and their noise as its own error, and kept both in a cut, where they stop.
Without them, the offer at 0.4 rose from 35 to 55 kW, of 80 that are firm. At 0.6 it is about four fifths of what is firm.

A short cut's promise is still a sixth low at 0.2. The forecast's mean is now within a few kW, but it gives the noise as 5 kW where 2 are measured. It takes each long prompt to wake an instance, though dozens that are draining could take it. That is a guess, and was not tried.

## Where the last 0.3 points are

At 0.2, about 45 large instances are in lanes, 10 serve brief requests, 4 have just left the Quick lane and 1 has a stray answer. Each is 7.5 kW of the whole, and the goal needs 18.
These are the eight hours on a new seed, 23 minutes each.

| Change | kW | Worst hour's long median, and p99 |
|---|---|---|
| None | 4,732 | 1.57, 1.57 |
| A steady count of instances, and a Quick lane that keeps its own ("Try steady lanes at a site that saves power") | 4,734 | 1.58, 1.59 |
| That, with the brief loop following the share of answers over the allowed tail | 4,726 | 1.58, 1.66 |
| And a small Heavy lane | 4,722 | 1.63, 1.69 |
| Only this: no trim on the Open lane, and no overflow to closed instances ("Let a saving site use its allowance for long answers") | 4,727 | 1.58, 1.57 |

Our wrong guess was that the instances that leave the Quick lane are waste. They are the room for bursts: with steady lanes, overflow woke as many. A Quick lane that was 8% slower gained 2 kW, since more requests then had to be brief.
The last row gave 22.7% over all 24 hours, each inside its allowances. It was not kept, because on plain chat the Open lane then overflowed. None of these ships. What does ship gave 22.6% over those 24 hours, with no hour over 1.58. What is left is paid for with the allowances.

## Brief requests on instances that are awake anyway

The last sentence above was wrong. Counting instances by role showed 5 to 24 closed ones in each pool with a brief request, beside several that were awake only to finish a lane's last answers.
Those get no prompts, so they are as good a place for a brief request as an empty instance, and cost nothing. The median was also far inside its allowance, at 1.0 to 1.5, since brief requests are fast.

These are the first 10 minutes of hours 3, 9, 15 and 21 on seed 1, where spreading draws 6,129 kW.

| Change | kW |
|---|---|
| None | 4,677 |
| A brief request may join any closed instance that is not reading a prompt | 4,677 |
| Only one with at most 30 answers, all past their fourth token | 4,658 |
| That, and the Open lane's pace is not bound by the tail's trim (not kept) | 4,656 |
| That sharing, and a Quick lane that is a tenth slower | 4,652 |
| **A prompt may add half to any answer's time so far. The Quick lane is slower by the share of brief requests, up to 15%** | 4,651 |

In the second row brief requests stalled each other and joined full instances, so the tail's loops woke as many as sharing had saved.
On all 24 hours of 23 minutes, with the new seed 7, the site draws **4,727 kW, 23.3% under spreading**. No hour's median, long median or p99 is over 1.59, and nobody was late or refused.
With allowances of 10 the eight hours draw 4,555 kW, 25.9% under spreading and 1.1% over the fluid model's least, which is for another draw of them.
A lower baseline is less to cut: a saving site's deep cuts should be up to 25 kW smaller. Beside waiting jobs at full size, [the offer is now about 30 kW lower](work-that-can-wait.md#a-second-look).

## Tried, for nothing

- Letting the tail's trim set every lane's pace, for plain chat, where no request is brief. One slow spell at the start held the trim down for minutes: 985 kW for 940, at a fifth of the size, and the offer wandered under its commitment.
  A fixed bound, the allowed tail over 1.17, does the same job.
- Giving each lane at least the instances that its long prompts' stalls need: no change.

## What the last gain costs a fleet

A saving fleet's deepest step is close to all that it can cut, so a lower baseline comes straight off it. These are the area's kW at a fifth of the size, where the step asks for 900.

| Code | Seeds | Baseline | Enough for |
|---|---|---|---|
| `79faf574` | 11 to 15, the worst | 3,690 | 912 |
| `2dd58cd8`: brief requests share instances, and leases are enforced | 31 to 33 | 3,629 to 3,641 | 904, 904, 901 |
| `a1084653`: also the reserve for moved answers, and grants priced for uncached contexts | The same | 3,623 to 3,639 | 886, 907, just under 900 |

The changes were not measured apart. On seed 33 of the last, one answer at a receiver ran twice with no fault, 6 s apart, before the call. We suspect the move after an unforeseen cache miss, and have not traced it.
[Gathering the longest answers](gathering-long-answers.md) later won the step back.

## Brief requests that come back in a cut

This is X6310, which has [since been fixed](bugs/OV3-saving-sites-cut-collapses.md). Figures are from virtual time on simulated accelerators, for `fleet/site/save` alone at 0.3 of its size, asked at 150 s for its whole offer.

We had guessed that waiting work was let in at once. A trace of the plans showed the Wait lever at 1 throughout, and no jump in the instances allocated. The cause is in `layOut`:

1. A pool counts as uncut when it has as many instances as it would with no command. At a site that saves, that count leaves out the brief requests' instances, and is frozen in a cut.
2. The deepest cut's count includes room for those requests, so the two are close. On seed 5008 it rose from 152 to 165 large instances in 30 s, against 168. We did not trace that rise.
3. Once a plan reaches the count, brief requests go to closed instances again. About 20 large and 40 small ones woke, and the cut fell from 95 kW to between 13 and 53.
4. The count is then learned afresh, without the work that waits. It fell from 168 to 149, so even the tightest packing passes for uncut, and steering has no way back.

The commit "Keep brief requests off closed instances all through a cut", which was reverted, never takes a saving pool for uncut before its command ends. These are new seeds, 7001 to 7012, held for 65 s.

| | Not firm | Mean offer, kW | Mean held | Worst second, of the command | Too deep | `needless_wait` |
|---|---|---|---|---|---|---|
| **As released** | 11 of 12 | 33.0 | 60.4 | 15% | 12 | 0 |
| With that commit | 0 of 12 | 33.0 | 93.2 | 145% | 12 | 8 |

It is not in the release. It can change steering in any cut at a saving site, and the fleet's figures could not be measured again.
One short run of `fleet/save` at a twentieth, called at 150 s for 145 s, sent work away. No plan of that cut had brief requests, and its summary was the same with the commit.
The fix is not whole. A lone site's cut then stays about 60 kW deeper than asked while batch work waits, and `needless_wait` fails a run. So the margin, about 45 kW, must narrow too. We did not measure what it costs the slowest answers in a long hold.

Five of these 24 runs counted one request as lost. Each was sent in the last 0.6 s of a run that stops without draining. Seed 5008 had one too, and none when it was left to drain.

The test is smaller: 0.2 of the site, called at 70 s. It fails as released, and passes with that commit.
