# `connect` threw away a live answer when a new connection was refused

- **Found by:** the check of clients and connectors.
- **How it showed:** HAProxy was stopped gently. Its own clients got every answer, but quiet ones through `connect` failed.
- **Cause:** A refused probe counted as a hung router.
- **Fix:** It ends a try only if another router answers, or the stream's heartbeats have stopped.
- **Test:** `TestAQuietAnswerIsKeptWhileNoNewConnectionCanBeMade`.
- **Cost:** It caused [X1504](X1504-unstreamed-call-hangs-on-lost-connection.md).
