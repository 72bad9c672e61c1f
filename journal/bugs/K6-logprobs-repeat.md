# K6: a moved answer with `logprobs` gave its repeat an error, or a second answer

**Found by** the request-path check, and the record of clients.

**How it showed.** After a move, a repeat got `answer_failed` from a healthy gate that had the whole text, or ran anew.

**Cause.** Such an answer was replayed only from its own run's events. A position before that run's start was taken for another run's.

**Fix.** The part from earlier runs is checked and replayed as text, and the rest as events.

**Tests.** `TestARepeatOfAMovedAnswerWithLogprobsGetsAllItsText` (`serve/chat`).

**Cost.** The repeat gets no logprobs for the part before the move. Those were lost with the earlier run.
