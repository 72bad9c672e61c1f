# A router that is cut off keeps a keyed client

**Found by** a case of an earlier release, run again after the fixes of 0.7.0. The fix for KY4 made it.

**How it showed.** A firewall rejected one router's packets for 8 s. Its client had no token for 8 to 9 s, in four runs of four. 0.6.0 gave `answer_interrupted` after 2.2 s.

**Cause.** A router now sends on only a client that has shown that it repeats requests. One that resumes by itself, with no `Ebbgate-Try`, looks like a plain client, for which an error is worse than a wait.

**Fix.** None has been tried. KY4's fix stays, since its bug failed answers, and this one delays them. A router that reaches no gate at all could send every keyed client on.

**Test.** `TestARouterThatReachesNoGateSendsAnyKeyedClientOnInTime` is expected to fail.
