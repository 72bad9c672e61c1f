# T6 (open): a full, small pool cannot take over its machines' long answers within 3 s

**Found by** the project's own drills. The engines are simulated, and read about 12,500 tokens a second while they do nothing else.

| Test | Lost | Reading, for each survivor | Worst gap |
|---|---|---|---|
| `TestAFullPoolOfLongAnswersTakesOverAMachineInTime` | One machine of four, with 72 answers and 277,000 tokens | 7.4 s | 15 s |
| `TestAFullPoolTakesOverTwoMachinesInTime` | Two of four, with 375 answers and 449,000 tokens | 18 s | 43 s |

**Why no order or notice can help.** Reading alone is over twice the gap. In the second case the two survivors also have only 512 places for 750 answers.

**Why admission does not.** Each survivor can read at most 37,000 tokens in 3 s, with its own answers stopped. For the first case an instance could then hold 112,000 tokens, a quarter of its memory.
For the second it could hold 37,000, which is about 31 of its 256 places. A refusal under half of every limit is needless, so the two rules cannot both hold.
Keeping the gap would take 60% and 83% of such a pool's answers at all times, against a pause after a failure in which nothing is lost. We left it as it is.
