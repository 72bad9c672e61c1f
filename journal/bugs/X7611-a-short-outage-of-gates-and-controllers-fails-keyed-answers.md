# A short outage of gates and controllers failed keyed answers

**Found by** a check of the fix for X7208, which made it.

**How it showed.** Both gates and the controller were killed, and back in 3 s. Plain keyed answers got `answer_interrupted`, while unkeyed ones finished.

**Cause.** A router with no gates and a stale plan took itself to be cut off. It sent every keyed client on, even one that never repeats.

**Fix.** Refused connections cannot tell the two apart, since a firewall refuses too. But the host of a gate that ends closes its link in order, where a firewall resets or drops it. A router that has seen such a close since the answer stalled keeps its client, unless a plan from over 2 s later still has those gates at work.

**Test.** `TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController` failed 3 times of 3 without the fix.

**A controller that was back 0.7 s before the gates** still failed 7 and 17 of 32 keyed streams. Its first plans have the gates at work, since it has not yet missed them, and the router took that for proof. The 2 s now also run from the first plan after a gap, and 0 of 32 fail. `TestAPlainKeyedAnswerOutlastsAnOutageFromWhichAControllerIsBackFirst` failed before that. A router that is really cut off, has seen a close and has had such a gap sends its clients on up to 2 s later.

**A router that is cut off for 3 s** failed 12 of 12 keyed answers in the same way, in the record of clients. It now keeps a client that is known not to resume: one that is not streamed, or comes from an official SDK. A keyed request's `answer_interrupted` also has `X-Should-Retry: true`. `TestAKeyedClientThatCannotResumeOutlastsItsRoutersIsolation` failed before that. At first a router that stayed cut off then kept such a client for ever. It now lets go after 20 s, as with no key (`TestARouterThatStaysCutOffLetsGoOfAClientThatCannotResume`).

**Streams of Messages and Responses** cannot be resumed at a router either, so their clients are kept too. `TestAKeyedStreamOfMessagesOrResponsesOutlastsItsRoutersIsolation` failed before that.

**Keeping every client that has not shown that it repeats** was built ("Try keeping every plain keyed client at a router that is cut off"), and run on separate processes behind a firewall:

| Build | 12 plain keyed clients, cut off for 3 s | A keyed stream, cut off for 8 s |
|---|---|---|
| Kept | 6 get `answer_interrupted`, which are the streams | Is sent on after 2.2 s |
| Tried | All end whole | Waits 8.7 s, which is [X7208](X7208-cut-off-router-keeps-a-keyed-client.md) again |

The two send the same request, and their routers see the same for 3 s, by when the second must have been sent on. So no rule serves both. The one that was kept is 0.6.0's documented behaviour, on which a client that resumes relies. The other can repeat its key, and gets the same answer.

**What is left.** Any other stream with a key may be from a client that resumes without having said so. That one must be sent on within 3 s, one that never resumes must not, and the two send the same request. The router sends both on, as 0.6.0 did. `TestAPlainKeyedAnswerOutlastsAShortSilenceOfEveryGateAndController` is expected to fail.

**Cost.** Behind a proxy that closes a router's links in order and then refuses it, a client that resumes without `Ebbgate-Try` waits, as one with no key does.
