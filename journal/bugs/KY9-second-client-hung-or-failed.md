# A key's second client hung or failed, though the answer could be had

**Found by** the check of 0.6.0's clients, on mock engines.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| It had no text 45 s after the engine failed under a first client that had stopped reading | The gate said `Held` of a failed run for as long as it had a reader | A failed run holds others off for 10 s | `TestASecondClientTakesOverAFailedRunFromOneThatHasStoppedReading` |
| Eight repeats each got the same half of a tool call, and `answer_failed` | A client with no text joined a run that had stopped where none could go on | The gate calls such a run void, so it runs anew | `TestARepeatRunsAnewIfItsRunWasStoppedWhereNoOtherCouldGoOn` |
| Repeats got half an answer, and waited 20 s for weights that were gone | The same join bound it to the run's revision | The router does not join if only other weights are at work. A run at a peer is still joined | `TestARepeatWithNoTextIsNotBoundToWeightsThatHaveBeenReplaced` |
| 23 of 36 were told that a live answer was lost | With `stream_unsafe` the record is finished while the gate still says `Held` | `Held` always means a wait | `TestASecondClientWaitsForAnAnswerThatIsFinishedButNotYetWhole` |

**Cost.** None in speed. A first client that comes back after its answer has run anew gets `answer_failed`, as it did before.
