# `connect` spoilt a stream that its client had resumed

**Found by** a second check of 0.6.0's clients, on mock engines.

**How it showed.** A client resumed with `Last-Event-ID` alone. When a router then died, it got `answer_failed`, though the gate had the answer.

**Cause.** `resume` sent the text since that id as if it were the whole.

**Fix.** It sends no text if it lacks the start.

**Test.** `TestAStreamThatWasResumedWithoutItsTextIsResumedSoAgain`.

**Cost.** None.
