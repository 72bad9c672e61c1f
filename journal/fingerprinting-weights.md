# Telling weights apart by what they compute

With no `--revision`, a revision was a digest of the model's path and template. New weights under the old path had the old revision.
On real vLLM, one moved answer then had 220 of its 1,312 characters from one set and the rest from the other, and ended with `stop`.

## What to compare

Equal weights do not give equal logits: kernels, batch sizes and the split over accelerators all change the rounding. So the question is what to compute, and how to compare it.

The table has the matches in 1,000 pairs. Each pair has synthetic logits for 12 prompts, with a Zipf law over 200 tokens, and the same logits with normal noise added. **No real model or GPU was run,** and which noise is rounding is an assumption.

| Noise in each logit | Hash of the top tokens and their logprobs, rounded to 0.5 | Hash of the top tokens | **Distance between projections** |
|---|---|---|---|
| 0.02 | 775 | 1,000 | 1,000 |
| 0.06 | 448 | 1,000 | 1,000 |
| 0.125, one step of bfloat16 | 204 | 1,000 | 1,000 |
| 0.15 | 118 | 1,000 | 990 |
| 0.2 | 62 | 988 | 730 |
| 0.3 | 14 | 860 | 46 |
| 0.4 | 4 | 581 | 1 |
| 0.6 | 0 | 173 | 0 |
| 1 | 0 | 9 | 0 |

Any rounding has edges, so the first hash splits equal weights. The second is blunt, and the table flatters it: these logits have no near ties at the top, and one real tie would split a fleet for good.

The fingerprint takes the root of each of the 20 likeliest tokens' probabilities, less the last one's, so that it is continuous when tokens swap places. It projects all 12 prompts onto 24 random directions, each of which is one character.
A false match gives a wrong answer, and a false difference only keeps answers from moving, so the tolerance leans to the second. `--revision` overrides it.

The prompts have no chat template, since some templates print the date. They are sent one at a time to an idle engine, so that like hardware should give the very same text and the roster can list its instances as one kind.

## Where to carry it

| Option | Drawback |
|---|---|
| A field beside the revision, checked by the gate at the commit | Placement, heirs, workers and peers' leases would not know it, and an answer would use up its tries on the wrong weights |
| The leader gives each cluster of fingerprints a name | A gate could not serve without a controller, and two sites would have two names |
| **In the revision, which `fleet.Continues` compares with a tolerance** | Revisions of equal weights can differ as text, and each event's id is 35 bytes longer |

Every rule about revisions already went through that one function. A canary's weight may leave the fingerprint out.

An answer that began at a gate of 0.7.0 has no fingerprint, and goes on at any engine with the same path, as it did. One that has a fingerprint cannot go on at such a gate, so the first upgraded machine of a pool has no heir until the second.
A router of 0.7.0 compares revisions as text, so routers are upgraded first.

## When to take it

A gate takes it whenever its engine comes up. I had thought that a failed probe marks every restart. But a proxy can switch to a process that is already up, and a small model can restart between two probes.
So a fall in the engine's count of prompt tokens now voids every proof too. Until the next scrape, at most a second later, such an engine keeps its old revision.

## What is left

- Close checkpoints, whose logits differ by under about 0.3, pass for one. So may a light quantisation.
- Weights that are replaced inside a running process are seen only if the engine lists another path or version.
- An adapter is still known only by its path.
- A mixture of experts in FP8 may round by more than the tolerance between two kinds of accelerator. That should be measured.
