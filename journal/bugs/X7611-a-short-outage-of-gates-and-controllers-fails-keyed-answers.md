# A short outage of gates and controllers failed keyed answers

**Found by** a check of the fix for X7208, which made it.

**How it showed.** Both gates and the controller were killed, and back in 3 s. Plain keyed answers got `answer_interrupted`, while unkeyed ones finished.

**Cause.** A router with no gates and a stale plan took itself to be cut off. It sent every keyed client on, even one that never repeats.

**Fix.** Refused connections cannot tell the two apart, since a firewall refuses too. But the host of a gate that ends closes its link in order, where a firewall resets or drops it. A router that has seen such a close since the answer stalled keeps its client, unless a plan from over 2 s later still has those gates at work.

**Test.** `TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController` failed 3 times of 3 without the fix.

**What is left.** If every gate and controller falls silent at once, a router sees exactly what it would if its own cable were pulled. A client that resumes without having said so must then be sent on within 3 s, and one that never resumes must not, and the two send the same request. The router sends both on, as 0.6.0 did. `TestAPlainKeyedAnswerOutlastsAShortSilenceOfEveryGateAndController` is expected to fail.

**Cost.** Behind a proxy that closes a router's links in order and then refuses it, a client that resumes without `Ebbgate-Try` waits, as one with no key does.
