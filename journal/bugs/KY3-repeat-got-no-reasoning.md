# A repeat got a whole answer with no reasoning

**Found by** the check of 0.6.0's clients, on mock engines.

**How it showed.** The first client of a key had 30 words of reasoning. After a move, a later one got none, with `[DONE]` and `reasoning_tokens: 30`.

**Cause.** The new gate lacked the reasoning, and replayed what it had. Either the client had resumed without `ebbgate_received_reasoning`, or the model had written text before its reasoning, which the router then did not keep.

**Fix.** A gate refuses to replay to a client that lacks reasoning which the gate lacks too. That client gets `answer_failed`, since no node has those words. The router now keeps reasoning that follows text. It sees from the marks that some is missing, and reads it from the events, so gates and peers of 0.6.0 need no change.

**Tests.** `TestAnAnswerThatLacksItsReasoningIsReplayedOnlyToClientsThatHaveIt`, `TestReasoningThatFollowsTextIsCarriedToTheNextRun`.

**Cost.** The router reads two numbers from each piece's mark.
