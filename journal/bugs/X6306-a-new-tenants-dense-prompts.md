# X6306 and T3: prompts that were denser than expected made others late

**Found by** the project's own drills. The engines are simulated.

**How it showed.** A new tenant sent 12 long prompts of 2.5 bytes a token under a key known for 4.5, and answers beside them were late (X6306). So were a few in a surge of prompts of uneven density (T3).

**Causes.** A gate trusted a kind's record to bound its next prompt, with exceptions for four kinds of sender. And a last resort took up to 0.6 s off each waiting prompt's bound, so as not to refuse beside room.

**Fix.** [One rule](../unforeseen-work.md#one-rule-for-dense-text) replaces the exceptions: deadlines allow 2 bytes a token for all text that the engine has not counted (`core/admit/density.go`).
A last resort chances nothing on a prompt's length, except at a prefill worker, where it is within the margin. Its own rule for cache misses went with that.

| Seeds 42000 to 42005 | Late in the uneven surge | In an even one | Refused beside room in both |
|---|---|---|---|
| Before | 12 | 2 | 10 |
| One rule | 9 | 2 | 6 |
| And half as much again beyond a kind's bound | 23 | 2 | 13 |
| One rule, and 0.3 s chanced | 3 | 1 | 12 |
| One rule, and 0.15 s for a varied kind | 0 | 3 | 4 |
| **One rule, and nothing chanced** | 0 | 0 | 7 |

| Seeds 52000 to 52011 | Late before | After | Refused before | After |
|---|---|---|---|---|
| The new tenant, of 31,400 requests | 127 | 0 | 2 | 14 |
| The same pool with 720 long prompts that are no denser | 0 | 0 | 36 | **173** |
| The uneven surge | 31 | 0 | 16,886 | 16,687 |
| The even surge | 2 | 0 | 16,902 | 16,475 |

**Tests.** `TestANewTenantsLongPromptsUnderAWellKnownKeyMakeNobodyLate` (`lab/virtual`) was expected to fail, and passes. `TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate` now allows no late answer.
`TestAnyLongPromptMayBeDenserThanItsKindsOthers` (`core/admit`) tests the one rule.
`TestANewSessionMayBeDenserThanItsKindsOthers` and `TestAYoungKindsAllowanceIsOnlyForLongUnseenTextThatHasAChoice` keep 0.6.0's inputs, and judge what a gate admits. Every allowance that they required is still there.
Their five prompts that had none now get one, which is this fix's cost, so those parts are expected to fail as T3. A prompt of 40,000 tokens needs its neighbours to be 74 tokens ahead, where its kind's record would ask for 35.

**Cost.** A busy pool refuses more beside long prompts, though none of those was beside room. [Firm kW](../admissions-guesses.md#what-the-fixes-cost) falls by up to 1.6%.
On real processes, four simulated instances with 12 chats a second refused 43 of 169 prompts of 8,000 to 20,000 tokens, where they had refused 13: 25% in place of 8%. Refusals of short ones fell from 8 to 0, and at 7 a second there were none.
Having the engine count a long prompt before it is refused would win that back, and was not built.
While routers of 0.7.0 use gates of 0.6.0, guests and young or varied kinds have no allowance.

## Six seeded checks moved

Each was played on other seeds, with and without the change. Each keeps its limit as an expected failure, and has a wider bound that fails CI.

| Check | On its own seed now | Misses before | After | Id |
|---|---|---|---|---|
| No refusal beside room among three keys | 68 | 8 of 40 | 12 of 40 | T3 |
| Nothing is downgraded while jobs can wait | 0.2% | 8 of 12 | 7 of 12 | X8502 |
| No job waits 15 s after a release | 55 s | 1 of 12 | 1 of 12 | X8503 |
| A commitment saves 30 kW | 29.7 | 0 of 12, mean 31.8 | 3 of 12, mean 31.5 | X8504 |
| Status is within 10 kW, 4 s after a peer is lost | 11.4 too low | 0 of 24, up to 9.4 | 0 of 24, up to 9.0 | F3 |
| Status is right in random faults on groups | 11% too low | 3 of 60 | 2 of 60, both [measured earlier](../unforeseen-work.md#one-rule-for-dense-text) | X4902 |

The first is a false sign of [longer answers](T6-longer-answers-taken-on-trust.md). X8502 and X8503 were there before, on seeds that no test played.

A second reading played them from seed 61000, before and after all of 0.7.0's last changes. The misses were 20 of 50 and 12 of 49 for T3, 6 and 3 of 7 for X8502, 3 and 2 of 12 for X8503, and 2 of 39 and 1 of 40 for X4902. F3's worst went from 8.3 to 10.0 kW.
X8504's mean fell from 31.2 to 30.2 kW, and its misses rose from 14 of 50 to 21 of 49. That kilowatt is probably a cost of "Hold each pool to spreading's power under a commitment": without that commit they are 31.4 kW and 15 of 46.
