# A rolling restart of routers failed long answers

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** Two routers were restarted 35 s apart. Four answers of 46 s, not streamed or in a tool call, all failed at 41 s beside a healthy router.

**Cause.** The time that a router had worked was excused only if its connection broke, not if it said `answer_interrupted`.

**Fix.** It is also excused if the router stopped or was cut off, or a balancer reports it lost. Excusing every error would not do: with a pool dead, each router sends heartbeats for 30 s and gives up, and the client would ask for ever. So of the routers that give up, only the first counts as having worked. Such an answer still ends after about 60 s, when two routers have looked for an instance.

**Tests.** `TestTheTimeThatStoppedRoutersWorkedUsesNoPatience`, `TestAnAnswerThatNoInstanceTakesOverDoesNotWaitForEver`.

**Cost.** The client knows the two reasons by their wording, which routers must keep.
