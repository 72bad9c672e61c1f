# T3: a surge of long prompts was refused beside half-empty instances

**Found by** drills in virtual time. All figures are from simulated accelerators.

**How it showed.** With long prompts at about three times what 1,000 instances can read, 7,859 of 40,513 refusals were needless. On 100 to 300 instances a few were.

**Causes.** There were two.

1. An instance that saves up for a very long prompt still takes a short one that has nowhere else to go. But it judged "short" by the most that the prompt might be. Where text varies in density, that is far more than it is,
   so the instance refused prompts that fitted in half of its limits while it drained. We first could not show this, because our traces had exactly four bytes a token.
2. In a surge's first second, an idle instance is filled with new answers at once. Its backlog falls under half about 0.3 s later, before those answers have got ahead. The gate was right that it had no slack yet, and the router refused at once.

**Fix.** "Short" goes by the likely length (`core/admit/turn.go`). A half-empty instance with no slack tells the router to ask again, as one that keeps room for a key does (`core/admit/share.go`).

| Surge | Needless before | After |
|---|---|---|
| The test's, whose density varies by 10% | 44 | 0 |
| The same, by 25% | 461 | under 10 |
| 300 instances, even density | 6 | 0 |
| 100 instances, density varying by 20%, on three seeds that were not used for tuning | 529, 532, 424 | 3, 3, 1 |

Very long prompts keep their share. On three seeds of `admission/overload-mooncake` at a tenth, those of 32,000 to 64,000 tokens went from 15% admitted to 14%, and longer ones stayed at 10%. The pool served 1% more requests.
In the last surge above, where even short prompts lack room, those over 16,000 tokens went from about 1% to none.

On 1,000 instances the surge has no needless refusal among 15,573 with even density, nor among 13,973 when that varies by 10%. The latter has 2 late answers, by 0.04 s. We did not trace the few needless refusals that are left at 25%.

**Tests.** `TestASurgeOfLongPromptsRefusesNobodyBesideRoom` (`lab/virtual`), `TestATurnRefusesNoLastResortThatIsProbablyShort` and `TestAHalfEmptyInstanceWithNoSlackIsWorthAskingAgain` (`core/admit`).

**Cost.** Such a refusal can take 40% of the first token's target.
