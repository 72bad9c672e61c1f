# C6 (open): an offer on 100 instances is now and then not firm

**Found by** the test of every scenario, once it kept a small fleet's false offers. It used to drop them and play a larger fleet. All figures are from simulated accelerators.

**How it shows.** Two runs of six seeds, at a fiftieth of Larkspur, each asked for 24 kW:

| Run | Offer | Miss | At `eb9abbb` |
|---|---|---|---|
| `larkspur-azure`, seed 2 | 28.0 | One dip to 21.4 kW after 120 s, where 21.6 is 90% | Firm, with a least cut of 22.4 |
| `workloads/chats`, seed 3 | 24.2 | 90% after 10.8 s | 13 s, with 23.2 on offer |

**Cause.** Not traced further. The first miss is a sixth of one instance's power, and the second is of a command within 1% of the offer.

**Not tried.** A wider margin in the hold would make [small cuts deeper still](X1004-small-cut-overshoots.md), and taking one instance off the offer was not measured.

**Test.** Those two seeds of `TestEveryShippedScenarioKeepsEveryPromise` are expected to fail.
