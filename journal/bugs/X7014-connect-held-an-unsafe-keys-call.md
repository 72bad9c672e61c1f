# X7014: through `connect`, `stream_unsafe` streamed no call in Messages or Responses

- **Found by:** the second check of the clients and connectors. It is a trigger that KY11's fix missed.
- **How it showed:** The call came whole at the end, and a gate's death gave `answer_failed` to a client that had seen none of it.
- **Cause:** `connect` translates for itself, and did not know the key's setting.
- **Fix:** A router's reply to such a key has `Ebbgate-Stream-Unsafe`, and the client then streams calls as a router does. A gate's death in mid-call still fails the answer, which is the risk that the setting takes.
- **Test:** `TestAnUnsafeKeysCallIsTranslatedAsItComes`, seen to fail without the fix.
- **Cost:** None.
