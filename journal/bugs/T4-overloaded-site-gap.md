# T4 (mostly fixed): an overloaded site of four machines left a gap of over 3 s after an engine hangs

**Found by** the project's own drills. [Sealing answers](../sealing-answers.md) shifted the timing of `faults/overload-small-site`, which moved the bug onto seed 1, the one that CI plays.

**How it showed.** `ebbgate lab check scenarios/faults/overload-small-site.yaml --alone --scale 1 --seeds 200` had a late answer in 10 runs, with gaps of 3.0 to 3.3 s. Just before that change it was 17. The engines are simulated.

**Cause, traced on seed 1.** The engine hangs at 95.0 s, and the answer's last token came at 94.9. Its gate ends it at 96.3: 1.1 s of silence, and 0.2 s lost to ticks. All three survivors then refuse its
4,895 tokens of prompt for over 0.6 s, because their running answers have no slack for that much reading.

**Fix.** The survivors stop taking new prompts while the hang is still in doubt.

- A gate whose 8 or more answers have all stopped for 0.3 s takes nothing on that engine, and says so in its replies (`core/run/instance.go`).
- For 0.5 s its routers mark their proposals. An instance that would inherit over 0.6 s of reading refuses those (`core/admit/loss.go`), and a request that finds it half empty asks again.
- In an overloaded pool, the moved answers with least time to spare ask first, by up to 0.06 s (`core/attempt/gap.go`).
- The hang is found at the tick after 1.05 s. At 1.1 s, rounding often made that one tick later.
- A pause of the whole machine in the middle of a prompt made its engine seem five times slower, and it then refused beside room (`core/admit/silence.go`).

| Change | Seeds | Runs with a late answer | With a needless refusal |
|---|---|---|---|
| None | 1 to 150 | 9 | 2 |
| Survivors stop at 0.4 s, unless under 55% of their prompt load | 1 to 150 | 13 | 2 |
| They stop in any case | 1 to 150 | 4 | 11 |
| Only an order, with the longest context first | 1 to 200 | 13 | 6 |
| They stop at 0.3 s, requests ask again, and the hang is found a tick sooner | 1 to 200 | 2 | 3 |
| **All of the above list** | 1 to 200 | 1 | 0 |
| None, on seeds that were not used for tuning | 2,001 to 2,200 | 14 | 2 |
| **All of the above list** | 2,001 to 2,200 | 4 | 2 |

**Cost.** The site refuses 621 requests in a run, against 618. In a small, busy pool an engine's hiccup of 0.3 s holds up or refuses new requests for about a second. Replies and proposals have one more field each.

**Tried before that.** Runs with a late answer, of the same 200 seeds. None was shipped: those that pass seed 1 do so by chance.

| Change | Runs |
|---|---|
| None | 10 |
| An answer with less time to spare searches more often | 15 |
| That, and others first yield 0.1 of their spare time | 8 |
| Others yield 0.35 of it | 73 |
| Others yield 0.7 of it | 200 |
| An answer keeps the gap as its deadline while it has time to spare | 10 |
| That, and others yield 0.35 | 79 |
| A crowd is 4 answers, or 2, not 8 | 10, 10 |
| A crowd's engine is hung at the gap target, with no 0.1 s of slack | 9 |
| A last-resort recovery counts prompt work as probably done | 9, of which 5 made other answers late |
| It is admitted with no slack for slowdown | 12, of which 4 made other answers late |

Any delay makes it much worse, and earlier notice hardly helps. So the limit seems to be the survivors' slack, which new prompts go on using while the engine hangs unnoticed.

On seed 65 the hung instance also held 66,000 tokens where its peers held 40,000. An instance under 70% of its prompt load waives the room that it keeps for a loss, so that it refuses nobody needlessly.
Narrowing that waiver only traded one broken promise for the other, and was not shipped:

| Change | Seeds | Runs with a late answer | With a needless refusal |
|---|---|---|---|
| None | 1 to 200 | 12 | 2 |
| Waived only under 62% | 1 to 200 | 3 | 43 |
| Not waived for a prompt that would fill half of the instance | 1 to 200 | 8 | 0 |
| That, and only under 60% where the instance already holds too much | 1 to 200 | 11 | 19 |
| None | 1,001 to 1,400 | 26 | 5 |
| Not waived for a prompt that would fill half of the instance | 1,001 to 1,400 | 32 | 3 |
| Waived only under 62%, and refused requests ask again | 1,001 to 1,400 | 53 | 22 |

**Tests.** `TestAnOverloadedSmallSiteTakesOverAMachineInTime` and that scenario's row of `TestEveryShippedScenarioKeepsEveryPromise` no longer excuse a gap.
`TestAnEngineWhoseAnswersHaveAllStoppedTakesNothingUntilTheyGoOn` (`core/run`), `TestOnlyAnHeirWithMuchToReadStopsForAnEngineThatMayHaveHung` and `TestAPauseInAPromptIsNotTakenForASlowEngine` (`core/admit`).

## The last few runs

That left 3 late runs in 800, too few to measure a change by. So the same site was also given eight hangs in each run, 14 s apart. Traces showed four more causes:

| Cause | Fix |
|---|---|
| A router learns of a stopped engine only by proposing to it. Those that had not went on filling the survivors | One router's word holds at a survivor for all routers, for 0.4 s (`core/admit/loss.go`) |
| A survivor judged what it would inherit by what it held. The lightest, which is the best heir, took a request that had waited, and that one's deadline then kept moved answers out | It goes by the most that it has held lately |
| Young answers left the hung engine 0.1 s early, as from a slow one. They kept their own deadlines, which shut two of three survivors | No run leaves a stopped engine for slowness (`core/run/instance.go`) |
| The silence was timed from the tick after the last token | It is timed from the token, which is up to 0.1 s sooner |

| Build | Hangs | Runs with a late answer | With a needless refusal |
|---|---|---|---|
| Before | 1,200 | 12 | 2 |
| After | 1,600 | 0 | 0 |
| Before, at 45% of the traffic | 320 | 6 | 3 |
| After, the same | 320 | 1 | 8 |

The shipped scenario has nobody late on seeds 1 to 200, and one run with needless refusals. A request could give up while the survivors were still braced.
So the gate now decides how long it asks again, and has it do so up to 70% of its prompt load, not 60%.

**Tried, and undone.** A paused machine gives no reply, so nobody keeps time for its answers, as on seed 2. We had a missed reply brace the pool. A slow or lossy network misses replies too:

| Braced by | Late runs, for 2,400 pauses | Runs with a needless refusal: one pause at 45% of the traffic | A machine delayed by 0.2 s |
|---|---|---|---|
| **No missed reply** | 2 | 0 of 60 | 5 of 60 |
| Each gate's first. With 3% packet loss, 20 runs of 20 were late, not 7 | | 3 of 20 | 20 of 20 |
| The first in 10 s | | 11 of 60 | 50 of 60 |
| That, only in an overload | 0 | 5 of 60 | 29 of 60 |

A pause of the whole machine could still make its engine seem five times slower, if a long prompt hid the silence. No wait that spans a gate's pause is now evidence of speed (`core/admit/silence.go`).

**Tests.** `TestAnOverloadedSmallSiteIsInTimeOnItsWorstSeeds` (`lab/virtual`), `TestOneRoutersWordOfAHangHoldsForAllAndForAnHeirThatEmpties` and `TestAPauseBesideALongPromptIsNotTakenForASlowEngine` (`core/admit`),
`TestNoAnswerLeavesAStoppedEngineAheadOfTheRest` and `TestACrowdLeavesAHungEngineAtTheFirstTickPastItsGap` (`core/run`).

**Cost.** A small pool that is not quite full refuses a few more requests beside room as an engine hangs. An engine's pause of over 1.05 s may move its answers, where 1.1 s was needed.

**What is left.** About one pause of a whole machine in 1,000 left a gap of 3.04 s (`TestAnOverloadedSmallSiteIsInTimeThroughEveryPause`). In one trace the survivors took 2 s of new prompts in the 0.6 s before its answers moved.
Bracing on a busy link's silence, and not on a missed reply, was not tried. With 0.7.0's admission, none of 6,000 pauses on seeds 1 to 750 makes an answer late, so that test is now an ordinary one. We did not find which change ended it.

## Refusals after a pause

Seed 148 of the scenario refused three requests beside a healthy engine, 6 s after its machine's pause. The gate had measured it as 2.6 times slow.

**Cause.** A prompt's reading is booked as time by the answers beside it, and credited with their next token after it ends. A token that spans a pause books nothing, so the credit was lost if the prompt ended just before the pause.
So it was if the pause came first: the prompt was then presumed read, and its real reading had no credit.

**Fix** (`core/admit/silence.go`). A pause drops the measurement in progress, and does not count toward the time after which a prompt is presumed read.
In 800 pauses, at least 29 measurements of a healthy engine were over 1.3 times its profile, and up to 4. Now none is.

**Tests.** `TestAPromptThatIsReadJustBeforeOrAfterAPauseIsNotTakenForASlowEngine` (`core/admit`), and `TestAnOverloadedSmallSiteRefusesNobodyBesideRoomAfterAPause`.

**Cost.** If only the gate paused, a prompt whose output is withheld is presumed read up to that much later. The gap of just over 3 s still comes once in those 800 pauses, now on seed 31.
The shipped scenario has nobody late or refused needlessly on seeds 1 to 400.
