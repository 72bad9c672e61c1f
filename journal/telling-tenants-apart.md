# Telling a reseller's tenants apart

All figures are from simulated accelerators, and in virtual time unless they say otherwise. The site is a tenth of one unit of the fleet: 175 large and 100 small
instances that draw about 750 kW. **Firm** is the largest command that one impossible cut at 420 s would have made firm. It moves by 10 to 20 kW between near-identical runs.
**Offer** is the median from 180 s on, and is steadier.

## The problem

Lanes depend on knowing how long each kind of request runs, and a kind was mostly an API key. Through a reseller's few keys, with no reasoning marked, the firm cut fell by half to two thirds.
One tenant sends two fifths of the large pool's requests and gets 3 tokens back. Another sends one in 200 and gets 8,000. Taken for alike, the second one's answers land on every instance.

## The workloads, and what they assume

Tenants are ServeGen's measured clients, with their real rates and their real distributions of prompt and answer lengths. So what a prompt's size says about its tenant rests on public data,
blurred by an assumed 2.5 to 5 bytes a token for each tenant. Within a tenant, prompt and answer are assumed independent. No public trace that we have gives end users, system prompts or hints, so those rows are all assumptions, and run from perfect to useless.

The design was tuned on hours 17, 11 and 2. The tables are from three other seeds, at hours 17, 8 and 22, in that order.

| Bounds, before this change | Firm, kW | Offer, kW |
|---|---|---|
| Resold | 104, 48, 52 | 77, 54, 46 |
| Its floor: nothing admitted after the command | 135, 78, 84 | |
| A key for each tenant | 199, 151, 178 | 175, 125, 148 |
| Told every true length | 198, 151, 191 | 183, 136, 170 |

The floor shows that little can be done after the command. Knowing the tenant is worth nearly as much as knowing the length.

## What each signal gains

| By itself, on resold traffic | Firm, kW | Offer, kW |
|---|---|---|
| Prompt size by the octave | 171, 140, 112 | 143, 107, 86 |
| **By the octave and the quarter octave, as shipped** | 171, 133, 77 | 141, 106, 78 |
| `user` names the tenant | 200, 148, 175 | 171, 119, 146 |
| A hint that is within a factor of 1.65 (one deviation) | 193, 155, 86 | 170, 139, 160 |
| A system prompt for each tenant. This already worked | 198, 156, 180 | 171, 128, 149 |

| With prompt size too | Firm, kW | Offer, kW |
|---|---|---|
| A key for each tenant | 200, 149, 174 | 174, 125, 149 |
| A system prompt for each tenant | 198, 154, 169 | 169, 129, 150 |
| `user` names the tenant | 198, 151, 172 | 167, 121, 145 |
| It does for half of the tenants | 192, 149, 146 | 160, 111, 114 |
| Each tenant has 1,000 users, with Zipf shares | 178, 128, 105 | 147, 105, 81 |
| Every request has a new user | 167, 122, 95 | 140, 104, 77 |
| User and hint are both noise | 169, 123, 76 | 133, 101, 71 |
| A hint within a factor of 1.65 | 195, 165, 105 | 165, 142, 160 |
| A hint within a factor of 4.5 | 181, 145, 124 | 147, 117, 100 |
| Good hints, until all say 8 tokens from 40 s before the command | 101, 76, 46 | 98, 34, 34 at the command |

In every run the offer at the command was under the firm figure. When all hints turned false, one of the three runs failed the check of honest status.
At hour 22 even good hints had lost half of their offer by the command. We did not find out why.

The quarter octave gains nothing on these hours, and may cost a little at hour 22. It is kept for hour 2, where a busy chat tenant shares an octave with reasoning tenants: firm went from 57 to 124 kW, and the offer from 47 to 94.

The **last answer** was already part of a kind on real processes. In the public sessions it explains 7% of the variance of the next answer's log length for agents, and 37% for chats.
But under 1% of requests are turns of a session. Giving it to virtual time moved the offer from 80, 43 and 44 kW to 81, 49 and 36 on the tuning hours, so traces got no column for it.
`prompt_cache_key` runs through the same code as `user`, and was not measured apart.

On real processes, with 60 instances and tenants known only by `user`, the cut at 10 s went from 9 to 31 kW, and the offer from 5 to 28. That is one run each, with nobody late.

At a fifth of their size, `larkspur-peak` gave the same figures as before on three seeds. The production mix on four seeds, and the real day at four hours, were within -0.1% and +0.8% of their firm kW.

## One mechanism: a signal must win a trial

Any set of a request's signals names a narrower kind. Each request carries one such name on trial. The leader scores the trial by how much likelier the answers were by its own earlier ones than by the kind that routers used,
at four lengths. At e^7 it becomes a kind. So noise makes almost no kinds, and a hint is only a name: a key whose hints are inverted gains as much as an honest one, and no key's hints touch another's kinds.

The trial's name and a number for the API key travel in two places of the lineage that were empty for a known sender. No message grew, but for one counter in the table, and gates of 0.5.0 pass both through.

We argued against two other designs, and built neither:

- **A model at each router** needs no messages, but the quietest of 40 routers sees 1% of the traffic, and the tenants that matter send a few requests a second.
- **A kind for every value,** as system prompts have, would fill the table. Quarter octaves alone made 1,100 kinds of the resold traffic, and 5,000 with a key for each tenant.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| A rare tenant never got its kind | The new kind was dropped as empty before its next answer began, and the trial started again | A won trial stays won |
| Sizes won on traffic where they mean nothing | A new trial hears first of the answers that end early. We first blamed the age of the rival, which was only half of it | A length is scored only once both have had time to reach it |
| A request was late behind a dense prompt | A few tenants had filled a narrow kind, so its bound on tokens a byte was too tight | The wider kind still learns every prompt, and its bound holds |
| At hour 22, one request was late in 3 of 15 seeds, and in 1 of 15 before this change. It shows in six runs of the tables | A rare tenant's text lies outside 2.5 deviations of a mixed key's | The bound covers the densest long prompt lately seen: 0 of 15. That hour now refuses 2 to 5 requests in place of 0 or 1, none needlessly. Firm is then 181, 138 and 72 kW |
| Seeded runs changed though no trial was won | Gates take a lineage's last number for the basis of its prediction, and we had put the key's there | The basis is last again. So narrow kinds also share one limit on answers of unknown length |

Half octaves, and making a kind forget faster once it is split, each moved the offer by under 3%. They are in "Put signals on trial, with finer sizes and a fading parent to compare".

Our wrong guess was that nothing in the resold traces could be predicted. [An earlier entry](lifetime-placement.md) says that a prompt's length tells little about its answer's.
That holds for a trend, but each tenant has its own sizes, so a table by size tells much.

## Placement that needs no prediction

With sizes learned, about 37 instances of the Quick lane were stuck, against 13 with a key for each tenant. We tried to gather their survivors.
Cells are offers on two tuning seeds at hour 17, and then on the first with all requests taken for alike (`one-kind`).

| Placement | Offer, kW |
|---|---|
| **Unchanged** | 122, 136; 80 |
| The likeliest survivors go to instances that will be busy in 20 s anyway, up to the median's pace | 76, 138; 74 |
| The same, half way to the Open lane's pace | 75, 92; 72 |
| Busy in 12 s, a fifth of the way | 80, 79; 70 |
| Busy in 20 s, and those instances take nothing else | 111, 140; 78 |
| The same at 40 s, and filled less | 125, 137; 80 |
| By arrival time: a fifth of the lane takes them for 3 s, in turn | 110, 123; 71 |
| Cohorts wherever their price is lower | 125, 137; 75 |
| Packed lanes priced as if they had 60% more room | 119, 143; 59 |
| As if they had 30% less | 124, 136; 67 |
| The lanes' terms averaged over 20 s, to stop the Open lane's size from swinging | 121, 137; 72 |
| Closing by the count of answers, in place of their expected remaining work by age | 120, 133; 72 |

None pays. The last row shows what the existing ranking by age is worth: 2 to 11%. The code is a patch in "Keep the placements that need no prediction, as a patch".

We had expected pinned instances to be free room. They are not, because the median's allowance binds. Crowding them slows the short requests there, the Bend loop then moves more work out of the packed lanes, and that pins more instances.
In one run the Quick lane went from 50 stuck instances to 85 that way.

## What is left

- **The small pool's slowest answers got slower on resold traffic.** Its p99 time a token rose from 26 to 34 ms at hour 17, or from 1.6 to 2.1 times spreading's, where 1.5 is allowed. With `user` it is 27 ms, and with a key for each tenant 25.
  Power, both medians and the large pool's p99 keep their limits. We suspect kinds that mix answers of a few tokens with long ones, and so are packed. Scoring trials at 8 tokens too did not help. [A later change](checking-the-busy-site.md#the-small-pools-tail-on-resold-traffic) brought it to about 1.5.
- A kind that has won is never merged back while it has traffic, and trials do not survive a change of leader.
- Kinds have no owner until one of the sender's is known, so for those seconds they compete by evidence alone.
- The request log has no column for users or hints, so a replay of it offers less than the site would.

## A test that hung on one seed

The test of tenants with no signal but their prompts' sizes asked one seed for 60 kW, and began to fail at 58. Over seeds 1 to 6 the mean was 43.5 kW with no signals (40 to 50), 63.9 when the test was written (59 to 68), and 60.7 once admission allowed for dense prompts (55 to 67).
That fall is about one standard error, so it may or may not be that change's cost. Those six were unlucky: over 16 seeds the mean is 66.3, with a standard deviation of 7.9. The test asks the same 60 kW of that mean.

## The rules in detail, as of 0.6.0

**Signals** may narrow a kind: the end user, `prompt_cache_key`, the caller's hint and the prompt's size. Each value is first on trial, and becomes a kind only once it has predicted clearly better than the kind in use.

The table holds the 1,024 busiest kinds. A key's kinds beyond its first 64 get only the room that other keys leave. The leader holds at most 32,768 trials, and one key at most half of those that the others leave.
A new kind is known after a few answers. Until then it borrows from a more general kind, or is taken to be long. A kind whose answers stop ending when expected is learned again.

The leader keeps the 1,024 busiest kinds, and a key's kinds beyond its first 64 get only the room that others leave.

The leader keeps the 1,024 busiest kinds. Until a new one has had a few answers, it borrows from a more general kind, or is taken to be long.
