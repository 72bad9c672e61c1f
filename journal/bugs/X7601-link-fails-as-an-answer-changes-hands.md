# A link that fails as an answer changes hands can fail one client (open)

**Found by** the simulation of a key's clients, in virtual time, while checking [K4's fix](K4-returning-client-streamed-beside-its-successor.md).

**How it showed.** A key's first client was away for 4 to 5 s, two routers of three lost the run's gate, and another link was cut. One client got `answer_failed` in 6 of 200 such worlds. None got a wrong answer.

**Cause.** One world was traced. The first client read the record, found itself the holder, and waited 0.7 s for the gate. The second took over in that wait. A Move names only the run that it replaces, so the table accepted the first's, from the shorter text. In the others, a client had probably taken the stream back and lost its link before it had caught up.

**Fix.** None yet. A Move could name the holder that it expects, and a second client could stream only once the table has it as the holder. That changes the table's log.

**Test.** `TestALinkThatFailsAsAnAnswerChangesHandsFailsNoClient` is expected to fail.
