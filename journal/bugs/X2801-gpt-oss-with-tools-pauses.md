# X2801: on gpt-oss under llama.cpp, with tools on offer, a failover pauses for as long as the answer has taken (open)

- **Found by:** the check of the fixes to the request path, on real llama.cpp with a tiny model.
- **How it showed:** At 50 tokens a second, a kill after 310 tokens gave a pause of 6.5 s. A continuation had taken 0.3 s.
- **Cause:** Such an answer is [written afresh](X2405-call-after-preamble-lost.md), and the client gets nothing until its text has been made again. So it is on any engine that cannot continue.
- **Why it is open:** The engine's events are the same for a preamble and a final message, and only after a preamble can a call follow.
  Continuing every text, or every long one, would bring back a clean end with a lost call, which is worse. Neither was built. A fix needs the raw output, with its channels.
- **Tried:** Getting that from llama.cpp. Build 9222 ignores a request's `verbose`, and gives neither an event nor `logprobs` for a token that its parser takes out. Only the number of such tokens shows, which depends on the tokenizer and the header's form.
- **Test:** `TestALongAnswerWithToolsGoesOnAtOnceInAFinalChannel` is expected to fail.
