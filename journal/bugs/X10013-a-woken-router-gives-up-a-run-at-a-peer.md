# X10013: a router that had just woken failed an answer whose run at a peer was alive (fixed)

- **Found by:** the last record of a fleet. 0.6.0 has it too.
- **How it showed:** Home's routers were paused for 2.2 s. 8 of 29 `stream_unsafe` answers that ran at a peer under a private key ended in `answer_failed`.
- **Cause:** A router wakes with its links to peers down. It asked only peers that were up, so it had none to ask, and did not wait [X7102](X7102-a-peers-dead-router-failed-live-answers.md)'s 2 s.
- **Fix:** It also waits for a peer that is down and may have the run, unless it reaches no gates, when its client should try another router. On real processes 0 of 28 then failed.
- **Test:** `TestARepeatThatCannotMoveWaitsForALinkToItsPeer`, seen to fail without the fix.
- **Cost:** While any permitted peer is down, such a repeat whose run is really lost gets its error 2 s later. By reading, so does a repeat of plain text that leaves out `ebbgate_received`.
