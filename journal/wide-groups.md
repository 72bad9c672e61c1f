# Wide groups

Figures are from virtual time on simulated accelerators, unless they name vLLM. The physics of a group is assumed; see [groups in the simulator](groups-in-the-simulator.md).

## The problem

The manual said to list a data-parallel group as one engine. On real vLLM with two ranks, that gave a first token after 7.6 s where 1.8 were allowed. vLLM balances by count, so long prompts
filled one rank's KV memory while the gate saw room in the sum.

## What a group is to the rest

| Design | Why, or why not |
|---|---|
| A slot for each rank, which the planner joins into a power unit. Routers choose the rank | The first plan, in [levers and limits](levers-and-limits.md). Every router would choose from stale loads what the gate knows exactly, and lanes, overflow, racks and status would all need to know of siblings. Not built |
| One slot, and an account for each rank at its gate | The ranks share every step, so each account would need the others' prompts for its deadlines and for its measure of speed. Not built |
| **One slot and one account, whose tickets have ranks** | Deadlines, speed, health and power are the group's. Places, memory and cached prefixes are counted by rank |

Routers did not change at all, and the plan has no new field. Six scenarios with no groups gave the same histories to the byte.

The profile is of the whole group, which is what `calibrate` already wrote for one. So an old profile needs no edit: the gate counts the ranks in the metrics, and divides.
Whether the engine obeys `X-data-parallel-rank` is asked, and not read from its version, since a proxy may drop the header. The gate names a rank past the last, which vLLM rejects by name.

An engine that picks its own ranks gets one rank's places as well as one rank's memory. We wanted to keep the sum of the places, since vLLM balances by count. But it weighs a waiting request as four running ones, so it can choose a full rank.

When we killed one rank of vLLM 0.10.2, its server stopped listening but kept its streams open and silent. The answers of both ranks moved by the rule for a silent engine, and were exact.

## Prompts are the limit

We expected a group to be an instance eight times as large. A rough model of that kind gave 937 kW firm on the production mix. But it read each prompt eight times as fast. In lockstep one rank reads a prompt at its own speed, and seven wait.
Prompts take 12% of an instance's time on that mix, so read one after another they would take 96% of a group's. A short model of the steps alone gave these mean steps, in ms, against a target of 50:

| Ranks | Prompts start as they come | Held for 0.2 s | 0.4 s | 0.6 s |
|---|---|---|---|---|
| 2 | 25 | 24 | 23 | 23 |
| 4 | 31 | 28 | 26 | 26 |
| 8 | 51 | 36 | 34 | 32 |
| 16 | 97 | 62 | 49 | 46 |

The mix's tail is worse than its mean. One prompt in a hundred has over 16,000 tokens. It needs a group on which no answer is young, and a group of eight gets twelve new answers a second.

## What each step gained

These are groups of eight on the production mix, with seed 1. Each row compares two runs that differ only in that step, unless it says otherwise. The rows were measured in this order, on the design as it then stood.

| Step | Groups | Refused without | With | Also |
|---|---|---|---|---|
| Start prompts in rounds, 0.3 s apart | 25 | 2,475 of 289,000 | 272 | The median token took 27 ms, not 34, and the first 354 ms, not 158 |
| The planner divides a prompt's time by the overlap that gates report | 50 of four | | | The offer went from 8 kW to 71, in a shorter run. It had thought the pool full |
| A lane for long prompts alone, together with credit for the part of a prompt already read | 25 | 65 of 168,000 | 9 | |
| That credit by itself | 50 | 12 of 336,000 | 8 | An offer of 157 kW, not 119 |
| A few of that lane's groups take only the longest | 50 | 14 | 8 | |
| Rounds 0.4 s apart, not 0.3 | 50 | 8 | 9 | An overlap of 2.6, not 2.4, and an offer of 185 kW, not 157 |
| More groups in that lane while traffic is young | 50 | 8 | 4 | |
| A group rests before a long prompt that has nowhere else to go, on three seeds | 50 | 3, 23, 1 | 0, 25, 0 | |

Offers at 50 groups move by 30 kW from seed to seed, so the smaller differences here are weak evidence. The constants were chosen on seeds 1 to 3.

In a cut, closed groups never emptied. Of 247 short prompts that were proposed to them in a minute, 242 were of doubtful size, or behind one that was. Gates keep time for such a prompt to be a 16,384-token image, and only an empty group has that.
On groups that room is now kept only for a request with media. Text is bounded at a token a byte.

## What failed

- **Letting every long prompt choose a longer hold, or none.** The cut's mean fell from 218 kW to 183 to 205, since they then overlap less. It is now only a last resort.
- **Half as many groups again in the lane for long prompts.** It gave 203 kW in place of 255, and refused no fewer.
- **Half of all groups in that lane for the first minute.** On chat with no long prompts they stood idle, and the offer at 90 s was 43 kW in place of 86. That share now lasts 10 s, and after that the lane is only doubled.
- **One late request.** On one engine, a waiting prompt cannot be both at its longest in the stall and at its shortest in its deadline, so the gate credits the difference. In a group the stall may be another rank's. Six prompts of about 30,000 tokens showed it.
- **Two answers moved with no fault,** in 2.5 million. We did not catch one again to trace it, but found healthy groups measured at up to 2.4 times slow. A prompt that was expected to pass beside a longer one gets no credit, so if it does not, the engine seems slow.
  Such work now counts in the engine's favour wherever a measurement can move an answer.

The scorer called a refusal needless if any rank was under half of its own limits, even while another held it up for seconds. A rank's time for prompts now includes the time that it waits for the others'. With no groups the rule is the same.

## Where it ended

The table is [below](#every-width-in-060). Groups of eight hold 430 kW on five seeds, with t90 of 8.7 to 9.3 s. At 500 kW t90 is 13 to 17 s. Two of the five runs refused one request each, so strictly only three are firm.
That is under half of the rough model's 937, and no steering after the command could close the gap: admitting nothing gives 532 kW at 10 s. Over half of the groups are packed with long answers before any cut, since lockstep leaves so little to spare.

Plain chat has no long prompts, and does far better. We called all or part of the offer 48 times, on 5 to 75 groups of four or eight, and every call was firm. The offer was 23% of the truth on five groups of eight, 72% on 13 and 88% on 38.
On the production mix, 13 or 25 groups of eight offer next to nothing, where about 17 and 45 kW could be cut. They refuse long prompts with or without a command, and 25 or 50 groups of four did in three runs of twelve.

Of 24 random fault schedules on 20 groups of four, 23 kept every promise. In the other, status gave a cut as 23.4 kW when it was 26.9.

Three overloads on groups of four made nobody late. But the scorer calls 3,589 of `overload`'s 60,000 refusals needless. With no rounds it calls 289 so, while 71,500 are refused.
Our guess is that it sees a held request only once its engine starts it, so that a group with a full round waiting looks roomy. We have not checked that, and left the scorer as it is.

## Separate prefill

Nearly all of the above is the cost of reading prompts in lockstep, which is why such sites have prefill workers. With them, a decoding ticket owes one token, so prompts never take the share at which rounds begin, and only the count of places and memory by rank remains.
To see what that could give, we ran 100 groups of eight whose prompts cost only the handover, 0.002 ms a token, and no workers. They offered 799 kW, and cut 772 at 10 s, with nobody late or refused, on one seed.
Workers would add a cut of their own.

That has since been built: see [separate prefill](separate-prefill.md).

## The rules in detail, as of 0.6.0

Groups of eight cut 297, 438 and 368 kW at 10 s on seeds 1, 3 and 5, under a command of 430. They offered 277, 395 and 337, and nobody was late or refused.

The table is for seed 1 and a command of 1,200 kW. Nobody was late.

| Ranks | Offer, kW | Cut at 10 s | The same under spreading | The floor's | Deepest cut | Refused, of 1.3 million |
|---|---|---|---|---|---|---|
| 1 | 1,168 | 1,066 | 214 | 1,179 | All of it | 0 |
| 2 | 967 | 873 | 214 | 991 | All of it | 0 |
| 4 | 774 | 737 | 215 | 855 | 1,102 | 0 |
| 8 | 329 | 362 | 217 | 532 | 788 | 0 |
| 16, of 992 instances | 164 | 211 | 229 | 324 | 362 | 104 |
| 8, picked by the engine | 128 | 205 | Not run | Not run | 276 | 4,126 |

A prompt on one rank holds up every rank, so prompts limit a group long before memory does.

- Once they take a fifth of a group's time, its gate starts them in **rounds**, side by side on different ranks. A request then waits up to 0.4 s, within its latency target. This needs the header.
- Some groups take only long prompts, since a new answer to a short one has no slack to wait for them. At `placement: spread` none does, outside a cut.
- A long prompt with nowhere else to go waits up to 2 s, while a group's answers get ahead.

A busy gate starts them side by side, for which a request waits up to 0.4 s, and some groups take only long prompts. A long prompt with nowhere to go waits up to 2 s.

## Every width, in 0.6.0

These are from simulated accelerators in virtual time: `production` at full size with `fleet.group` added and a 90 s hold, through `ebbgate lab check --alone` and its `--policy`.
The command is for 1,200 kW, on seed 1. Nobody was late. Asked for 430 on three seeds, groups of eight cut 297 to 438.

| Ranks | Offer, kW | Cut at 10 s | Under spreading | Refused, of 1.3 million |
|---|---|---|---|---|
| 1 | 1,168 | 1,066 | 214 | 0 |
| 4 | 774 | 737 | 215 | 0 |
| 8 | 329 | 362 | 217 | 0 |
| 16 | 164 | 211 | 229 | 104 |
| 8, picked by the engine | 128 | 205 | | 4,126 |

[Prefill workers](../docs/prefill.md) take the prompts off the groups. A cut lowers their power at once, as far as it moves prompts elsewhere.
The scenario `separate-prefill` has 200 workers and 100 groups of eight. By the method above it is **firm for 950 kW** on seeds 21 to 25, with t90 of 6.1 to 8.8 s and nobody late or refused. It offers 878 to 931. Three seeds passed 105% for one second, by at most 6 kW.

Asked for more on seed 21, it cuts 891 kW in 10 s, where spreading gives 324 and the floor 1,099. Groups of sixteen cut 481.
