# X8504 (open): a commitment saves under 30 kW on 100 large instances

**Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. All figures are from simulated accelerators.

**How it shows.** That happens in about half of all runs: 12 of the 20 below.

**Cause.** The mean saving is 30 kW. About 1 kW is probably a cost of X4795's fix. The site also keeps its offer 2.5 deviations over the commitment, which takes power.

**Tried,** on seeds from 91000, with a commitment of 120 kW. Every cut was firm, and nobody was late or refused. The code is in the commit "Try small changes for the open bugs of admission and the planner".

| Rule | Seeds | Saved: mean, and least | Offer: mean, and least |
|---|---|---|---|
| **As shipped** | 20 | 30.0, 25.9 | 129.5, 116.9 |
| A margin of 2 deviations (`wander=2`) | 20 | 31.7, 28.3 | 128.1, 122.4 |
| Pools aim at 99% of spreading's power (`spread=0.99`) | 10 | 29.0, 27.1 | 130.5, 128.0 |

The smaller margin still misses 30 kW on 3 seeds. It also takes from a margin that is not always enough: on one seed as shipped, the offer was under the commitment at the call, though the cut was firm. Neither was kept.

**Test.** `TestACommitmentIsFirmOnLessPower` is expected to fail.
