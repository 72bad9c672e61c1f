# Keyed answers failed when most machines froze

**Found by** the check of 0.6.0's clients, on mock engines.

**How it showed.** Three of five machines froze. Of their answers, 19 of 24 with a key ended in `answer_interrupted`, and none of 16 without. A key's second client got the same error 15 s later.

**Cause.** Every router took itself for an island, and an island handed every keyed request back for another router to serve. A plain client does not try another, and no other would have done better.

**Fix.** A router hands back only a client that has shown that it repeats requests. It keeps even that one once the leader's plan does without the same gates or, with no leader, once the client has gone 5 s without a token. A plain client's answer moves as one with no key does, after a sign that the client is still there.

**What was dropped.** The first try let a leader's plan end the island. But a leader can be on the small side of a partition, and its routers would then stop advising clients to use the large side.

**Tests.** `TestAPlainClientsKeyedAnswerMovesWhenMostMachinesFreeze`, `TestASecondClientWaitsAtARouterThatReachesEveryLivingGate`, `TestAnIsolatedRouterMovesAPlainClientsKeyedAnswerOnlyOnceItHearsThatClient`.

**What that broke.** [X7208](X7208-cut-off-router-keeps-a-keyed-client.md), which is fixed.
