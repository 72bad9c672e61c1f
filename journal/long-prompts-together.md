# Long prompts that come together

Figures are from virtual time on simulated accelerators. The small site has 16 large instances, and conversations of 14,000 tokens and more. The larger has four times both.

## The problem

A command for the whole offer of either was not firm over a third of the time (X6305). [An earlier entry](pricing-a-grant.md) had not found out why.

We traced 13 misses on the small site, 10 on the larger and 6 on the production mix, and four of them proposal by proposal. Nearly all had long uncached prompts being read at the worst moment, up to seven at once.

- A keeper that reads one can take no other in time, and an open instance's young answers cannot wait for it. So each further one wakes an instance, at 2.3 kW.
- A turn whose keeper is reading gives up waiting for it, and is read again elsewhere.
- A context that has landed on a closed instance is read once more when its next turn moves it to a keeper.

The forecast had none of this. Kept contexts are left out of the other instances' traffic, and the keepers' noise is measured across the keepers, so a burst that they share does not show.
It put the small site's noise at 0.7 kW. One hold in 20 dipped by about 8.

Our first guess, a variance that was left out, was half right. On average about 0.3 such prompts are being read. A normal tail of 4.3 deviations ends at 2.7 of them, and a Poisson one at 5.2.

## Preventing the bursts

These have 150 seeds of the small site each. The supported cut is the largest that the run would have made firm. Both changes are in "Try keeping contexts home, and long prompts waiting, in a cut".

| In a cut | Mean supported, kW | Its 5th percentile |
|---|---|---|
| **As it was** | 10.2 | 6.0 |
| A context stays on any instance that is open | 10.3 | 5.7 |
| A long prompt waits for room before it wakes an instance | 10.5 | 7.2 |
| Both | 10.6 | 7.6 |

The offer was 10.5, so neither makes it true. Waiting also spends a first token's slack, which we did not test under load. Neither was kept.

## Allowing for them

The planner measures how many prompts have an instance to themselves, on average. The pile-up is the Poisson count with that mean, at the risk that a hold already had.
The offer leaves room for it, and so does the aim of any smaller command, or that one would not be firm. No constant was fitted, but we chose among these forms on the same seeds.

Each cell has the offer in kW, and the commands for all of it that were not firm. Each row adds to the last.

| Form | Small | Larger | Production, 100 instances | Production, 1,000 |
|---|---|---|---|---|
| As it was | 10.5; 48 of 120 | 62.8; 19 of 60 | 12.6; 3 of 36 | 215.4 |
| Pile-up and noise add as if independent | 5.6; 5 of 120 | 54.8; 0 of 60 | 4.6; 0 | 209.4 |
| Room that is kept for bursts wakes nothing | 6.2; 8 of 150 | 56.6; 0 of 30 | 6.9; 0 | 214.9 |
| **The greater of the two, with the count rounded up, and only the prompts that levers leave here** | 4.9; 4 of 120 | 55.6; 0 of 60 | 9.3; 0 | 215.4 |

The third row counts the same prompts twice, and also those that a cut would send away. At a twentieth of the fleet it took the offers from 215, 11 and 134 kW to 209, 2 and 117. Only the last row was committed.

## Results

These are on new seeds, but for the fleet's one.

| Site | Offer before, after | Not firm before | After | Offer over the mean supported before |
|---|---|---|---|---|
| Small | 10.7, 4.9 | 125 of 300 | 13 of 300 | 47% |
| Larger | 63.1, 55.9 | 36 of 100 | 1 of 100 | 89% |
| Production, 40 instances | 0.9, about 0 | 1 of 35 | 0 of 2; 46 had no offer | |
| Production, 100 | 13.2, 9.8 | 1 of 100 | 0 of 100 | 63% |
| Production, 1,000 | 214.5, the same | 0 of 6 | 0 of 6 | 99% |
| Production, 5,000 | 1,174, the same | 0 of 1 | 0 of 1 | 98% |
| Larkspur's peak, 1,000 | 310.1, the same | 0 of 6 | 0 of 6 | 98% |
| `fleet`, `fleet/save` and `fleet/resold` at a twentieth | 215, 11 and 134, the same | Not called | | |

A run supports no more than it was steered to, so the last column flatters the large sites.
With a limited receiver, two small sites offer 12.0 kW, and 2 of 72 parts missed. Two larger ones offer 119, and 1 of 24 did.

## What it costs, and what is left

- **Depth.** Closing an instance cannot answer a burst, so the room must be there already. The small site holds 4.9 kW at 12.7, which the scorer calls too deep in 275 of 300 runs (X1004). The larger holds 56 at 62: none was too deep, but none was steady, where 90 had been.
- **The production mix on 100 instances** loses a quarter of an offer that missed in only 4 of 136 runs.
- **The small site still misses one time in 25.** One pile-up causes the next, so the count is more uneven than a Poisson one. But most misses come from [offers that are made in a lull](bugs/X6305-offer-made-in-a-lull.md).
- **A cut that sends work away** keeps [its own measure of noise](trimming-a-cut.md), and gets no such margin. By our estimate it would put the four-hour hold outside its band.
- **X4792** may have this cause too. A quarter of the offer on 200 instances is now held 1.5 kW deeper, but missed in none of 100 new runs either way, so it stays open.
- **`fullRereading`** stays. It guards a receiver's limit against guests that all come at once, which no measure of its past traffic shows.

These offers vary more, so an area evens out its parts more often. A part that is lowered before its hold has no mean, and the scorer calls it not firm. That made 22 of 60 parts seem to miss, where none had.
The tests now judge every revision of a part.

## Another false offer, found on the way

One saving site of the fleet, `fleet/site/save`, was run alone at 0.3 of its size and asked for its whole offer. That was not firm in 2 of 3 runs at 150 s, and in 1 of 5 at 420 s. On a later commit it was 5 of 12 at 150 s. The one that we also ran before this change failed alike.
On seed 5001, a cut of 35 kW stood at about 90 for its first 20 s. Then about 80 instances of both pools woke within 6 s, and it fell to 6.5. Long prompts were as usual.
We guessed that too much waiting work was let in at once. That was wrong: [brief requests come back](saving-power.md#brief-requests-that-come-back-in-a-cut).
