# Lanes: winning the ten seconds before the command

All figures are from the virtual-time drill of `scenarios/larkspur-peak.yaml` at full size, with a command too deep to meet.
"Firm" here is the cut at 10 s over 0.9. It varies by about ±20 kW from run to run, so single rows below are only a guide.

## The problem

With two-choice spreading the cut at 10 s was 1,020 kW (firm 1,133), although 2,000 kW was there after 30 s. The power left shows why:
about 790 of 1,000 large instances still held an answer at 10 s. No controller can change that after the command.

What may be spent beforehand is small. Against spreading (18.74 ms a token at the median, 20.45 at p99, 1,843 kW in the large pool)
the limits are 20.6 ms, 30.7 ms and 1% more power.

## The idea

Count **stuck** instances: those that will still be busy 10 s after being closed. Firm kW falls by 1.4 for each. Then ask what each way of
serving a request costs in stuck instance-seconds:

| Way | Cost a request | Limit |
|---|---|---|
| Spread | 0.53 s | |
| A cohort of about 45 short prompts, admitted together | 0.25 s | The median: each member slows the others |
| A crowded instance that never closes (an anchor), with long prompts | 0.25 s | p99 |
| Alone on an instance (a solo) | 0.9 s | None |

The median binds only half of the requests, so the other half can go to anchors. Solos are the dearest way to serve a request, but the cheapest way
to keep an instance busy: only 11% of them are stuck. They fill the instances that the other two lanes do not need, which holds the baseline where spreading has it.
They get the longest prompts, which would otherwise cause the anchors' worst stalls.

## What we tried

| Step | p50, ms | p99, ms | Firm kW | Kept |
|---|---|---|---|---|
| Spreading | 18.74 | 20.45 | 1,133 | As `placement: spread` |
| Three lanes, first sizes | 21.06 (too slow) | 27.2 | 1,655 | |
| Smaller cohorts, fuller anchors | 20.32 | 30.0 | 1,671 | Yes |
| Anchors ranked by recent prefill as well as batch | 20.57 | 29.6 | no change | No |
| **Anchors on the fastest instances; each cohort sized for its own instance** | 20.45 | 29.7 | 1,703 | Yes |
| Cohorts collected in 0.7 s instead of 1.5 to 2 | 20.32 | 31.2 (too slow) | 1,730 | No |
| 68% of requests in cohorts and solos instead of 58%, with larger cohorts | 20.5 | 30.3 | 1,711 to 1,741 on five seeds | Yes |

Each instance's speed is off by up to 5%, and we had treated that as noise. It is a quarter of the whole median allowance (0.8 ms of 4), and it was most of
the anchors' tail. Gates measure it anyway for admission. Using it cut the anchors from about 170 to 152 at the same p99.

## Wrong guesses

- We thought that prefill bursts made the anchors' p99, and built a load signal for them. It moved p99 by 1.5% and was removed.
- We expected a sharp optimum between the cohorts' share and their size. From 55% to 70% the offer moves by under 1%.
- Refilling empty solos faster should have raised the baseline, which is 1.3% under spreading's because about 20 stand empty for one plan. Halving the wait gained
  2 kW there and lost as much on the anchors, since a faster refill must take shorter prompts.

## Keeping it honest on other traffic

The first sizing rule used the mean answer length, and broke the median limit elsewhere (scale 0.2):

| Traffic | Median against spreading | Cause | Fix | After |
|---|---|---|---|---|
| Azure lengths | 1.11 | Short answers feel others' prefill most | Size from the 35th percentile of answers | 1.085 |
| Growing chats | 1.65 | The prompt histogram lagged, under half of the requests reached cohorts, and the median fell on anchors | A 2 s memory, and a share well above half | 1.08 |
| Mooncake lengths | 1.12, p99 1.75 | 12,000-token prompts stall a crowded instance for seconds. The offer gained nothing (225 against 221 kW) | Spread when a prompt takes over 5% of an answer's time | 1.00 |

A slow loop also trims the cohort size from the share of answers that beat the allowed median, and gives up for 15 minutes if no size does.

With Azure's lengths lanes buy speed but no size: t90 fell from 7.2 to 4.0 s, and the offer from 319 to 303 kW, because 3.5 s solos leave 3% of the pool empty.

We first aimed the median at 1.096 times spreading's. Real processes then measured 1.097 to 1.102, over the limit on two seeds of three, and the scorer's
histogram had been too coarse to show how near we were. The aim is now 1.089, and five seeds still give 1,711 to 1,730 kW.

## The rules in detail, as of 0.6.0

| Lane | Takes | What it costs a cut |
|---|---|---|
| Quick | Requests that should end within about 10 s, on lightly loaded instances | How long the request would run past the deadline |
| Cohort | A group of requests that start within a few seconds, and so end together. The instance then closes until it is empty | The request's share of how long the group's last answer would run past the deadline |
| Open | Longer requests, packed onto instances that a cut will keep | The request's share of an instance's capacity |
| Heavy | The longer requests that are most work, and prompts whose prefill would make new answers late. It is packed tighter than Open | The same |
| Keeper | Long contexts that will return | The whole instance while it works for them, since [no cut closes a keeper](../docs/affinity.md) |
| Solo | One request, on an instance that would otherwise be empty | None. It keeps the pool drawing what spreading would, and no more |
| Batch | Short requests that [can wait](../docs/waiting.md#jobs-as-the-cut), packed | None. They stop coming in a cut, and the lane empties |

An instance in no lane is **closed**, and takes only moved answers and **overflow**: requests that found no room in their lane.
One that is [capped](../docs/limits.md) takes overflow last. One that is cordoned takes nothing, and one that is down or silent is tried only when all others are full.

Kinds are sorted into 13 **tiers**, by how far their answers run past a cut's 10 s deadline: an answer in tier t makes about 2^t tokens after it.
So tier 0 ends in time, and an unknown kind starts in tier 9. Tiers decide which flexible work moves first. They are not priorities.
