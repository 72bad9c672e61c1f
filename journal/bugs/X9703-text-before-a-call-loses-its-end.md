# X9703: beside a stop string, the text before a call loses its end (open)

- **Found by:** a check of clients, on real vLLM 0.10.2 with `qwen3_coder`. 0.6.0 gives the same results.
- **How it showed:** With no fault and `stop: ["Observation:"]`, met or not, a stream with one call lost the last 11 characters before it. `I will now go and look it up for you.\n` came as `I will now go and look it u`, and a shorter text not at all. The call was right, as is an unstreamed reply.
- **Cause:** The engine keeps back one character fewer than the longest stop string has. That parser takes the call to begin at its tag's token, and never sends what was kept back, so the engine's own stream lacks it.
  By reading, the gate restores it only if a reread changes the calls. The template's proof looks at the calls alone, and `readRest` drops a reread's text if its calls are the stream's.
- **Tried:** Nothing was built. A fix must ask again for each call beside a stop string, which doubles its time, and must tell lost text from what a sampled model writes anew. It must also put that text before the held calls.
- **Test:** `TestTextThatAStopStringHeldBackComesBeforeItsCall` is expected to fail.
