# T5: a high-priority key was refused while a low one was served

**Found by** the project's own drills; see [key priorities](../key-priorities.md). All figures are from simulated accelerators.

**How it showed.** Six instances served 400-token answers for three keys, which asked for a sixth, a third and three times the capacity. Half of the highest key's requests were refused.

**Cause.** Answers of one length fill an instance together and end together. A key came first only in getting the next room, and for seconds none came. When it did, the low key took it all.

**Fix.** A priority that is refused gets a claim to some places, which each further refusal raises (`core/admit/ranks.go`). Lower ones leave free only the part that it does not hold. The earlier reserve, which was dropped,
kept all of the need free, whatever the key held.

A key's room is also no longer kept on an instance that could take a fifth more answers. That had refused requests as a wave ended. This seed was not used while the rules were chosen:

| Instances, tokens | High key admitted | After | Normal key | After | Served, over one key's | After | Needless refusals | After |
|---|---|---|---|---|---|---|---|---|
| 6, 400 | 52% | 100% | 46% | 90% | 100% | 84% | 4 | 0 |
| 6, 100 | 100% | 100% | 80% | 100% | 98% | 94% | 250 | 2 |
| 2, 200 | 100% | 100% | 80% | 98% | 96% | 98% | 0 | 0 |
| 2, 100 | 100% | 100% | 91% | 72% | 99% | 98% | 0 | 0 |

Eight other loads changed by at most 2 points. We did not trace why the normal key lost in the last row; it did on both seeds.

**Tried.** Keeping no room under 70% of the limits, in place of 60%, cut the needless refusals too. But many full instances never reach 70% by that measure, and the high key fell to 59%.

**Tests.** `TestTheHighestPriorityIsServedWhileAnswersEndInWaves` (`lab/virtual`).

**Refusals as a wave ends.** A third of an instance's answers can end in one step, and its gate hears of that some milliseconds later. Room that it kept until then was kept needlessly.
It now keeps none once enough answers are within four tokens of their `max_tokens`. On five loads, needless refusals fell from 247 to 15, with the high key served no less.
Having such requests ask again left 159. `TestKeepingRoomForAKeyRefusesNobodyAsAWaveEnds` shows the fix.
Those 15 came from routers that had been refused just before, and did not ask again for 0.1 s. The gate now looks 0.2 s ahead, from the steps that its engine should have made (`TestNoRefusalCrossesTheEndOfAWave`).

**Cost.** Up to 16% of the pool's output while such waves last.

## The first wave, and slow pools

A claim began with refusals, so the first wave had some. And claims counted only from 70% of memory, which an instance of long prompts never reaches.

A crowded instance on which no lower priority's answer has ended lately now raises the claim beforehand. It is what the priority will hold if it goes on asking at its rate (`core/admit/ranks.go`). [X2902](X2902-one-request-claims-a-pool.md) has since narrowed that.
Claims count from 55% of memory. These are the high key's refusals in the whole minute, on one seed:

| Instances, prompt, answer | Requests | Refused before | After | Pool's output from 35 s, over before |
|---|---|---|---|---|
| 6, 20, 400 | 1,003 | 135 | 0 | 100% |
| 30, 20, 400 | 5,192 | 730 | 0 | 109% |
| 6, 50, 100 | 3,127 | 119 | 0 | 100% |
| 2, 20, 400 | 354 | 58 | 4 | 114% |
| 2, 20, 200 | 649 | 54 | 33 | 88% |
| 6, 20, 900 | 472 | 186 | 77 | 65%, in a span shorter than one wave |
| 3, 8,000, about 900 | 118 | 5 | 1 | 103% |
| 6, 12,000, about 700 | 177 | 6 | 2 | 97% |
| 30, 12,000, about 900 | 590 | 20 | 20 | 99% |

**Tests.** `TestTheHighestPriorityIsServedWhileAnswersEndInWaves` now allows no refusal from the start. `TestTheHighestPriorityIsServedByAPoolThatEndsFewAnswers` is new.

**What is left.** In the rows with many, the places were free. But the lower keys' answers had grown into the time that is kept for a lost machine, or the pool had no slack for long prompts.
Waiving that time would risk the gap of accepted answers, so it was not done. `TestTheHighestPriorityIsServedBesideAWaveOfLongAnswers` marks it.
A key that first asks once the pool is full has no claim, and only a standing reserve could give it one. Only the four highest priorities have claims.
