# X7102: the death of a peer's router failed answers whose runs were alive

- **Found by:** a record of a fleet.
- **How it showed:** 5 or 6 of 9 JSON answers with `stream_unsafe` ended in `answer_failed`.
- **Cause:** Any break of the link gave the run up.
- **Fix:** An answer that cannot move asks for its run for up to 2 s, over any link to that peer.
- **Test:** `TestAnAnswerThatCannotMoveOutlivesItsLinkToAPeer`.
- **Cost:** If the peer is gone, the error comes 2 s later. An answer that can move still runs again at once, which is quicker than finding out.
