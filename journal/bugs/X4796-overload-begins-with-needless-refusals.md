# X4796: an overload of a large pool begins with needless refusals

All figures are from simulated accelerators.

- **Found by:** the reference runs: `admission/overload-azure` at a tenth of its size, seed 1.
- **How it showed:** From 9.9 s on, 412 of 188,232 requests got a 429 while an instance was under half its limits. 193 fewer were served in all, and none was late. Three seeds each at a fiftieth and a twenty-fifth pass.
- **Cause:** It came with `5177b32`, which [sums the instances' overdue answers](T6-longer-answers-taken-on-trust.md): its parent has none.
  An overload sorts requests: an instance with little slack takes only short prompts. In this traffic those have the longer answers, but their kind has one curve for all.
  So a few instances had ten or more overdue answers each. The others gave no count, and those few made the whole pool expect tenfold answers.
- **Tried:** An instance passes on at most six. One whose later answers have ended counts as a witness, though it has none overdue, and eight with no excess overrule an instance's own sign.
- **Test:** `TestAnOverloadOfALargePoolBeginsWithNoRefusalBesideRoom` allows none.

The danger is to miss a real surge of tenfold answers. The last two columns are late answers in eight runs of such a surge on 80 instances, and in sixteen on 4 or 20.

| Witnesses | Seeds with refusals beside room | Late on 80 | On 4 or 20 |
|---|---|---|---|
| None, as in 0.5.0 | 2 of 12 | 75 | 1,713 |
| All, in the sum only, with no cap | Seed 11 still | Not run | Not run |
| All that have none overdue (commit "Let any instance with room speak against a sign of longer answers") | 0 of 16 | 667 | 1,770 |
| Only those whose later answers have ended (commit "Take only an instance whose later answers end for a witness") | 0 of 12 | 138 | 1,714 |

The last looked nearly free. On 16 more seeds of 80 instances it made 1,031 answers late, against 262. A refusal can be retried and a late answer cannot, so it was taken back.
The cure is a curve for each size of prompt from a kind's first seconds, which would remove the bias and leave the sign as keen.

## The fix

That cure was a wrong guess, or at least more than was needed. By now 6 seeds of 24 had the bug. The same overload after a minute of ordinary traffic had it on none.
So the trouble was the cold start: a new kind's first answers were judged by the curve that their quicker fellows had just taught. A sign of change needs a past to change from.

| Answers that count in the sum passed to other instances | Seeds of 24 with refusals beside room | Late in `tenfold-overload`: 16 seeds on 80 instances | 32 seeds on 4 |
|---|---|---|---|
| All | 6 | 27,392 | 2,333 |
| Those whose kind has settled by now | 5 | 27,392 | 2,333 |
| **Those whose kind had settled when they were admitted** | 0 | 27,392 | 2,337 |

That surge has six times the traffic, and is harsher than the one above. An instance's own count still has all of its answers.

The same runs had 11 requests late by 0.01 s in their first two seconds. That was [doubted work counted twice](../small-pools.md#found-on-the-way).

## The leader had the same fault

CI then failed on 20 instances, with 729 refusals beside room. The gates' sum played no part. About 12 s in, the leader had declared that the kind's answers had turned longer, and so every gate stopped trusting them.
Its table is biased in the same way: an answer that ends is reported at once, and one that goes on only from 128 tokens. In an overload answers start in a wave, and a lull in their ends then looks like a change.

A new kind now cannot change in its first 20 s. That covers the 4 s until it is known, 128 tokens at the slowest pace, and three of the test's time constants. The false verdicts that we traced came at 12 to 17 s.

| `overload-azure` at a fiftieth | Runs | With hundreds refused beside room | With under 50 |
|---|---|---|---|
| `685d1cd1` | 280 | 1 | 2 |
| Before this | 280 | 6 | 2 |
| After | 300 | 0 | 3 |

Those are the same seeds, with 20 more. The few that are left come at about 10 s, and were not traced. The price is that only the gates notice a kind that really turns longer in its first 20 s.
