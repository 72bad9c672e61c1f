# LA1: an evicted answer waited for half an hour beside idle engines

**Found by** the project's own drills, and a review of the design. The engines are simulated.

**How it showed.** 28 requests of a kind known for 500 tokens got answers of 60,000. They were packed onto a few instances, which ran out of KV memory and queued the newest until the others had ended.

**Cause.** A gate took an eviction for a good reason to wait, however much room the pool had.

**Fix.** An eviction is a failure of its engine, so the run ends with the cause `evicted` (`core/run/evicted.go`).

- Gauges give only the length of the queue. Prompts with no token account for it first, then silent plain streams, then the newest runs whose output is hidden, since engines evict the newest.
- A plain stream leaves after 2 s of silence. Work that another engine would do again, such as an answer that is not streamed, first waits as long as it took. Nobody knows how long the queue will last, and that rule at most doubles the delay of the better choice.
- The router looks for room with no limit of 10 minutes, since the answer would have gone on in the end.

The move alone left gaps of up to 215 s on four instances, beside one that was half empty. Admission had two more faults, which any moved answer could meet:

| On four instances | Longest gap, seeds 42000 to 42002 |
|---|---|
| The move alone | 65, 116 and 215 s |
| An answer that is already late takes memory that will last for half a minute, and not only memory that would last if every long answer doubled. It is then the newest, so it risks only itself | 26, 54 and 66 s |
| And an instance that lacks only the slack to read its long context takes no new work, even as a last resort. Each new answer had used that slack up again | 8, 11 and 9 s |

These are seeds 52000 to 52005, with traffic for 1,500 s. No answer failed, before or after, and as many were late.

| Large instances | Before | Longest gap after | Refused, before and after |
|---|---|---|---|
| 2 | Gaps of 1,470 to 2,190 s | 623 to 781 s | 0, and 14% |
| 4 | 760 to 1,890 s or more | 7.0 to 10.8 s | 0, and 5% |
| 8 | Up to 1,190 s | 6.8 to 7.0 s | None |
| 20 | 279 s in the one run that recorded it | 6.8 to 7.0 s | None |

About 5 s of each gap is the reading of 60,000 tokens. Two instances have 900,000 tokens of memory for 1.68 million, so there the answers must wait for each other.

**Tests.** `TestEvictedAnswersMoveToInstancesWithRoom` (`lab/virtual`), `TestAnAnswerThatItsEngineHasEvictedGoesOnAtAnother` (`serve/router`), and those of `evicted_test.go` in `core/run` and `core/attempt` and of `core/admit/stalled_test.go`. Each part of the fix was taken out, and its tests failed.
The scorer excuses one further run for each run whose own `Abort` says that it was still evicted, if the next starts after that. It excuses no lateness. `TestPlantedBugsAreCaught` has six cases for that.
A second reading found that its first form also excused a run that had resumed, and a second run that came before the eviction.

**Cost.** Each move reads a context again, and may wake an instance in a cut. A pool that such answers nearly fill now serves them in place of new requests: on four instances, a third of those refusals were beside room.
A router of 0.6.0 gives up an evicted answer after 10 minutes with no room, and so does the home of a guest. A keyed answer's move needs the key table, like any other.

**What is left.** An answer stays in the queue if its client has output that could only be written afresh, since a repeat that differs can fail it. So does one whose gate is stopping, which may have the last instance of its revision.
`TestAnEvictedStreamThatCannotBeContinuedDoesNotStall` marks that. [No admission can prevent the eviction itself](T6-evicted-answers-run-twice.md#they-are-still-late-and-no-admission-can-prevent-it).
