# A gate dropped an answer whose record still stood

**Found by** the checks of 0.6.0's records, clients and fleets, on mock and simulated engines.

Each case gave a repeat `answer_failed` on a healthy site.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A client still read 145 s after the engine's end | The gate expired a run that had a reader | It counts readers | `TestAnAnswerIsKeptWhileItHasAReader` |
| The table had no quorum for over 25 s | The record's time stood still, and the text's did not | Plans say when the table's time stands. With such a plan, a stand-in's or none, callers' answers do not age | `TestACallersAnswerDoesNotAgeWhileItsRecordDoesNot`, `TestATableSaysWhenItsTimeStandsStill` |
| The store was full | It dropped the largest tenant's oldest, of any kind | It drops first what can be made again, and refuses what would push out the rest | `TestAGateRefusesNewKeysBeforeItWouldDropACallersAnswer` |
| A full gate stopped beside another | The heir dropped answers to take them | Inherited answers have as much room again, and an heir with none refuses | `TestAFullGateInheritsAnothersAnswersAndDropsNone` |
| Answers that ended together outgrew the free part of the store, or one was larger than the store | Running answers' sizes are not known, and the store dropped its oldest | A caller's answer is never dropped early. One with no room is charged to the budget of running answers until it expires | `TestCallersAnswersThatEndTogetherAreAllKept`, which failed before the fix, and `TestAnswersThatOverflowAreChargedUntilTheyExpire` |
| A peer made the answer under `stream_unsafe` | The record was finished before the copy came | The router passes the copy on when it comes | `TestAPeersAnswerIsCopiedHomeThoughItsFinishCameFirst` |

**What was not done.** A new leader could make up the table's lost time. But nobody can renew a record in an outage, so those of answers that were still being read would lapse, and get second answers.

Reserving each answer's largest size was not done either: with no `max_tokens`, a gate would run only a few at once.

**Cost.** One API key can keep 192 MiB at a gate. By arithmetic, that is about 230 short answers a second at each gate, above which its callers' keys get a 429.

Answers that overflow leave less room for others to grow. While they hold over a quarter of a gate's memory, it refuses callers' keys, as [X7713](X7713-one-keys-overflow-shuts-out-others.md) describes.
