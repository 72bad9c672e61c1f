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

## Small pools, which keep room for a lost machine

In the rows with many refusals, claims did not cover what a small pool keeps for a loss. Traces of the refusals showed three causes:

| Cause | Fix (`core/admit/ranks.go`) |
|---|---|
| Claims counted from 70% of the places. A pool of four machines fills to 75%, so at most 12 were left | They count from 55%, as for memory |
| The time kept for reading a lost machine's answers stopped everyone at 66%, and no claim was tested against it | A lower key must leave that time with the claimed places taken |
| The places were left, but the lower keys' answers then grew into that time | A priority may take what those that were turned away for it would hold by now, in prompts no longer than the mean context |

With one priority the instance would hold that much anyway, so the last gives up nothing that the pool would otherwise have. It does not apply while an engine may have hung.
These are sums over three seeds that were not used to choose the rules. Nobody was late or refused needlessly, before or after.

| Instances, prompt, answer | High key refused | After | Normal key | After | Served, over before |
|---|---|---|---|---|---|
| 6, 20, 900 | 251 | 0 | 1,341 | 543 | 104% |
| 4, 20, 900 | 184 | 0 | 1,120 | 414 | 106% |
| 6, 300, 700 | 383 | 0 | 1,197 | 525 | 95% |
| 8, 100, 1,500 | 215 | 0 | 1,039 | 435 | 106% |
| 2, 20, 200 | 70 | 3 | 247 | 64 | 100% |
| 6, 20, 400 | 0 | 0 | 1,197 | 483 | 103% |

The first five loads were also played with a machine killed, at nine times each. Such waves already pass the 3 s, as a [full pool](T6-full-pool-cannot-be-read-in-time.md) does.
On four to eight instances 784 answers were late before, and 663 after. On two, which lose half of the pool, it was 968 and 1,142, and 1,290 with one key.

**Tried.** The first two fixes alone left 247 refusals in the first row. Testing the lower keys at their answers' full lengths, in place of the third, left 221.

**Tests.** `TestTheHighestPriorityIsServedBesideAWaveOfLongAnswers` (`lab/virtual`) has a case for each cause. `TestAPriorityTakesOnlyAsMuchOfTheTimeForALossAsWasLeftToIt` (`core/admit`) bounds the third.

**Cost.** Up to 5% of the pool's output in such waves. A claim that is [too large](X3704-long-batch-keeps-its-claim.md) can now keep 45% of an instance's places idle, where it was 30%.

**What is left.** A key that first asks once the pool is full has no claim, and only a standing reserve could give it one. Only the four highest priorities have claims.

New keys' waves with no `max_tokens` are held back as answers of unknown length, whatever their priority. With answers of 400 tokens on six instances, the high key has about 290 refusals in the first minute, where it had 650.
About 570 of all keys' refusals are then beside a half-empty instance, as before. Until the first answers end, they cannot be told from [far longer ones](T6-longer-answers-taken-on-trust.md).
`TestTheHighestPriorityIsServedBesideANewKeysWaveWithNoCap` marks it.

## A least claim for a key that asks in spurts

While a priority had asked in the last 10 s, lower ones left it a share of each instance's places (`least`, in the commit "Try small changes for the open bugs of admission and the planner"). These are five seeds from 91000, with nobody late.

| Least claim | High key refused | Completed |
|---|---|---|
| **None** | 816 | 18,139 |
| 6% | 636 | 18,408 |
| An eighth | 132 | 18,909 |

With an eighth, every run still refuses the high key. A key that only trickles also keeps that eighth idle, which fails `TestPlacesAreKeptOnlyForAPriorityThatGoesOnAskingWhileNoneComeFree` and `TestPlacesThatWereKeptForABatchComeFreeWhenItEnds`.
That would undo [X3303](X3303-batch-keeps-places-idle.md)'s fix, so it was not kept.
