# A short outage of gates and controllers fails keyed answers

**Found by** a check of the fix for X7208, which made it.

**How it showed.** Both gates and the controller were out for 3 s. Plain keyed answers got `answer_interrupted`, while unkeyed ones finished.

**Cause.** `useless` in `internal/core/attempt/island.go` takes a router with no gates and a stale plan to be cut off. It sends every keyed client on, even one that never repeats.

**Fix.** None has been tried. One must still send on the clients of a router whose packets a firewall rejects, which also has no gates and no plans.

**Test.** `TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController` is expected to fail.
