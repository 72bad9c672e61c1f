# A router that is cut off keeps a keyed client

**Found by** a case of an earlier release, run again after the fixes of 0.7.0. The fix for KY4 made it.

**How it showed.** A firewall rejected one router's packets for 8 s. Its client had no token for 8 to 9 s, in four runs of four. 0.6.0 gave `answer_interrupted` after 2.2 s.

**Cause.** A router now sends on only a client that has shown that it repeats requests. One that resumes by itself, with no `Ebbgate-Try`, looks like a plain client, for which an error is worse than a wait.

**Fix.** A router that reaches no gate sends every keyed client on, once its plans have stopped too or go on having those gates at work. If the controllers have lost every gate as well, no router would do better, and the client waits.

**Tests.** `TestARouterThatReachesNoGateSendsAnyKeyedClientOnInTime`, which failed before the fix, and `TestAPlainClientWaitsOutAFreezeOfEveryMachineThatTheControllersSeeToo`.

**Cost.** A keyed client that never repeats gets `answer_interrupted` there, as in 0.6.0, though a cut of under 20 s would have let its answer finish. A router cannot tell it from one that resumes.
