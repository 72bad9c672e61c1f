# Separate prefill: deciding, planning and scoring it

Figures are from virtual time on simulated accelerators, whose physics for groups and workers is assumed. Unless they say otherwise they are for the production mix on 200 workers and 100 groups of eight,
and are the cut at 10 s under a command too large to meet. That moves by about 40 kW from seed to seed. [Handing over a context](handing-over-a-context.md) has the protocol.

## The problem

Groups of eight that read their own prompts cut about 360 kW at 10 s, and refused some long ones. The 430 kW firm that was first measured did not repeat: at 685d1cd1, seeds 1 and 5 took 16 s to reach 90% of it.
One rank's prompt holds up all eight, so over half of the groups were packed before any cut. See [wide groups](wide-groups.md).

## What a worker is to the rest

| Question | Chosen | Not built |
|---|---|---|
| How is a worker declared? | As a pool of its own, `large/prefill`, which no class lists. Nothing that walks a pool can take it for a decoder, and the placer searches it with the code that it had, homes and openings included | A flag on an instance of the same pool. Lanes, heirs, canaries and leases would each have had to skip it |
| Who reserves it? | The router, which has the links, the loads and the directory | The decoder's gate. Gates have no links to each other |
| Which is asked first? | The decoder. That settles the pool and the revision, and it can say that it needs no worker | The worker, so that its first token could choose the decoder. Work would then start before room for the answer was sure |
| What if a leg fails? | Both are given up, and the request is placed again. A moved answer asks its last worker first, whose cache outlives the decoder | Giving a held context to a second decoder. The first may still fetch it, which frees it |

A worker has its own test of admission. The ordinary one keeps every earlier request's later tokens on time, and a worker gives none.

The planner does not rank workers or forecast their drain. It learns their energy for each prefill token of the pool, about 0.17 J, and charges that to any allocation. Decoders report how many tokens they were handed,
and the pool's profile keeps only the rest of a prompt's time.

## What each step gained

| Step | Seeds | Without | With | Also |
|---|---|---|---|---|
| Workers at all, against 125 groups with none | 1 | 362 | 771 | Nobody refused |
| Opening only the workers that a busy second needs, while the pool saves power | 1 | 771 | 782 | The median first token in a cut took 230 ms, not 182 |
| Counting workers' power in what a moved flexible request saves | 1, 2 | 769, 830 | 854, 848 | All flexible work moves, not 66%. We had first blamed the small pool's room |
| A decoder's own prompt costs it once for each rank | 1, 2 | 854, 848 | 895, 890 | The median first token took 214 ms, not 197 |

We had expected short prompts to be better read at the decoder: 100 tokens take 7 ms there, and 40 at a worker. But 7 ms on eight ranks is more. A group of eight now reads only prompts of about 15 tokens.
We found that when we switched the rule off to measure it, on seed 11. Seeds 11 to 15 had just held 900 kW, and four of them 950. So the final figures use seeds 21 to 25, which nothing was tuned on.
[Wide groups](wide-groups.md#every-width-in-060) has them.

## The first token as a hint

A worker's first token shows whether the model has begun to think. To bound what that is worth, routers were told it for nothing, before any placement, by giving every reasoning client a `reasoning_effort`.
These are kW at three tenths of the size, on seeds 11 to 13.

| Traffic | At 10 s | With the hint | From 30 s | With the hint |
|---|---|---|---|---|
| A key for each tenant | 300, 237, 243 | 290, 245, 251 | 332, 303, 292 | 331, 300, 312 |
| One key, and no effort | 137, 133, 115 | 130, 144, 163 | 174, 185, 155 | 207, 189, 190 |

With keys it gains 1%, which is noise: a key already says who thinks. Without them it gains 14% on average, and one seed lost at 10 s. Using it needs a second choice of decoder after the work has begun, so it is not built.

## What failed

- **Ordering the Quick lane's groups by risk.** About 19 of its 72 groups are still awake at 10 s, so we gathered the riskiest requests on a few. It gave 855 and 857 for 854 and 848. Routers cannot tell which of that lane's answers will linger.
  The commit is "Order the Quick lane's groups by their answers' risk of lingering".
- **Keepers among the workers.** On a busy site with agents, 80% of long turns hit a cache with no workers. With 55 workers among 175 instances 60 and 58% did, and with 79 workers 73%. Keepers made that 58, 51 and 74.
  Our guess is that a busy worker turns a returning turn away; we did not trace it. The commit is "Set spare prefill workers aside for long contexts".
- **Credit for steps.** A request that waited for its worker was credited with its decoder's steps during a stall. In an overload, where decoders read prompts too, 26 were late.
- **Chancing 0.6 s on a doubtful prompt,** as other engines do for a last resort. One request was late behind a prompt of twice its estimate. A worker now chances only what a deadline has to spare.
- **Two weights for a lease.** Routers weighed it by the declared profile, and the leader by the pool's, which had lost its prompts. A called site offered 252 kW and cut 169 at 10 s. It now cuts 240. Only the fleet's drill showed this.

## Cuts that ran too deep

`groups` at a fifth of its size was too deep on nearly every seed. We had put that down to a group being a large step. The trace showed something else: four open groups stood empty for 3 to 6 s together.
Few requests try to be alone in a cut, and when all requests have one price, a bound at a low quantile of the sample can miss them all. These count the runs that were too deep, of six seeds with workers and six without.

| Change | Too deep, of 12 |
|---|---|
| None | 12 |
| Groups keep the hold's count, and the small pool steers the moment | 11 |
| The margin follows the cut's measured noise | 9 |
| Enough requests try to be alone to fill three vacant groups | 9 |
| All under twice the median price try | 1 |
| **That, and groups keep the hold's count** | **0** |

What is left is the workers' own noise. A second of prompts adds 2.3 kW at a worker and 1 kW on a busy engine, so bursts move the meter by about 18 kW. One of the five final seeds passed 105% for a second, and at a fifth of the size all six did.

## Refusals beside room

A group refused a prompt whenever any of its requests might already be late, even if that prompt would be read beside a longer one. Admitting those took an overload's needless refusals from 1,702 to 1,236 of 41,000.
At ordinary load three runs refused 3, 15 and 5 for 1, 18 and 18. Workers are the cure for that.

The scorer counts against a rank the longest of its group's prompts. Without that, 27,569 of the same refusals are called needless, though no request can step during the stall. The longest is the least that lockstep can cost, so the rule stays.
It used to go on excusing the other ranks after such a prompt had left its rank empty, and no longer does.

## Faults

The scorer joins a decoder's run to its worker's. A worker's fault excuses an answer only until the handover. A prompt that no decoder took up is excused by a fault on any large instance in the request's life, since no witness knows which decoder waited.

On 20 workers and 20 groups of four, 57 of 60 new random schedules kept every promise. In the other three, status gave a short cut too low. None lost, doubled or delayed an answer, or left blocks held.
`fleet/separate-prefill` at a twentieth passed 11 of 20 schedules, where `fleet/short-contexts` passed 18. Five had a low status, three had waits of up to 3.3 s, two refused beside room and one drew work in. A moved answer has kept time for its handover since then.

## Few groups

| Site | Commands within the offer that were firm | The offer, of the truth |
|---|---|---|
| Plain chat, three groups of eight | 24 of 24 | 49% |
| The same, five | 24 of 24 | 55% |
| Production mix, ten | 24 of 24 | 52% |
| The same, five | 3 of 4; the other run refused beside room. Twenty more times nothing was on offer | 2% |

These predate the last row of the table of gains.

## The rules in detail, as of 0.6.0

The table is for seed 21 and a command of 1,600 kW.

| Ranks | Offer, kW | Cut at 10 s | From 30 s |
|---|---|---|---|
| 1 | 1,064 | 1,022 | 1,122 |
| 4 | 1,011 | 986 | 1,122 |
| 8 | 890 | 891 | 1,095 |
| 16 | 474 | 481 | 706 |
| 8, spreading | 275 | 324 | 352 |
| 8, the floor | | 1,099 | 1,326 |
