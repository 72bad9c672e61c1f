# X3607: kept answers held their requests, which pushed other answers out

**Found by** the record of clients' requests under faults, on real processes.

**How it showed.** Two gates answered 96 keyed requests, each with a 7 MB image and five tokens. 20 repeats got `answer_failed` within 30 s.

**Cause.** An ended run held its whole request, which no replay needs, and was charged for it.

**Fix.** When a run ends, `Answer.Trim` drops all but what a replay needs, and the run is charged for the rest. An inherited answer is measured the same way. Now all 96 are kept.

**Tests.** `TestKeptAnswersAreNotChargedForTheirRequests` (`serve/router`), `TestAnAnswerThatHasBeenPassedOnOrTrimmedReplaysAsBefore` (`serve/chat`).

**Cost.** One small allocation at the end of each keyed answer.
