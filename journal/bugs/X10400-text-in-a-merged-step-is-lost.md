# X10400: text that shares a chunk with a call's tag is lost (partly open)

- **Found by:** the comparison for [X9703](X9703-text-before-a-call-loses-its-end.md), on real vLLM 0.10.2 with `hermes`, under enough load to merge steps.
- **How it showed:** `look it up for you.\n` came as `look it up for you` before a call, and prose between two calls lost its last token.
- **Cause:** That parser drops all the text of a chunk that opens a call, so the engine's own stream lacks it. The gate asks for such calls again, but dropped the reply's text if its calls were the stream's.
  If only one token is lost, the proof can take it for the line break that the template puts before a call.
- **Fix:** Beside a stop string, that text now goes before the held calls, and the proof allows no such line break after text. The lag had mostly hidden this fault there, so X9703's fix would have made it worse.
- **Open:** Text between calls, which no reply gives, text before a call that is cut short, and any stream with no stop string. The same fix would serve the last, but would let a sampled reread add text to ordinary calls. That was not measured.
- **Test:** `TestTextThatSharesAChunkWithACallsTagIsKept`, whose part with no stop string is expected to fail.
