# A link that failed as an answer changed hands failed one client

**Found by** the simulation of a key's clients, in virtual time, while checking [K4's fix](K4-returning-client-streamed-beside-its-successor.md).

**How it showed.** A key's first client was away for 4 to 5 s, two routers of three lost the run's gate, and another link was cut. One client got `answer_failed`. None got a wrong answer.

**Cause.** The client with less text moved the answer, in two ways. It went by a record that was up to a second old, and the other had taken over meanwhile. Or it had taken the stream from the other, and lost its link before it had caught up.

**Fix.**

- A second client becomes the holder in the table before it streams, and looks again 0.1 s later. A request looks at the record before a move, unless it has had a token or a reply within 0.05 s. So one of the two sees the other.
- A gate says how long the run is when a client joins. One that took the run from another, and has less text than that, lets the other move first.

A Move that names the holder it expects would need no pause. But a controller of 0.6.0 would apply that entry differently, and its copy could then give a second answer.

| Clients that failed | In 12,000 such worlds | In 16,000 random worlds, of 40,006 |
|---|---|---|
| Before | 239 | 1,662 |
| Tried: a client also takes its turn at a run that is whole | 0 | 1,851, since more texts died while it waited |
| After | 0 | 1,672 |

Nearly all in the last column lost a finished text with its gate. In a first try, three waiting clients took the turn from each other for ever, so one that loses it now pauses for 0.5 to 1 s.

**Test.** `TestALinkThatFailsAsAnAnswerChangesHandsFailsNoClient` failed before the fix.

**Cost.** A second client that takes over waits 0.1 s more, and most moves ask the table once more. A client that resumes under another name, and loses its link before its first piece, may wait up to 30 s for a gate that the controllers still hear.
