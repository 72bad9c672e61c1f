# T4 (open): an overloaded site of four machines leaves a gap of over 3 s after an engine hangs

**Found by** the project's own drills. [Sealing answers](../sealing-answers.md) shifted the timing of `faults/overload-small-site`, which moved the bug onto seed 1, the one that CI plays.

**How it shows.** `ebbgate lab check scenarios/faults/overload-small-site.yaml --alone --scale 1 --seeds 200` has a late answer in 10 runs, with gaps of 3.0 to 3.3 s. Just before that change it was 17. The engines are simulated.

**Cause, traced on seed 1.** The engine hangs at 95.0 s, and the answer's last token came at 94.9. Its gate ends it at 96.3: 1.1 s of silence, and 0.2 s lost to ticks. All three survivors then refuse its
4,895 tokens of prompt for over 0.6 s, because their running answers have no slack for that much reading.

**Tried.** Runs with a late answer, of the same 200 seeds. None was shipped: those that pass seed 1 do so by chance.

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

**Tests.** `TestAnOverloadedSmallSiteTakesOverAMachineInTime` and that scenario's row of `TestEveryShippedScenarioKeepsEveryPromise` mark this gap, and nothing else, as a known bug.
