# X4791: a short prompt behind a long one makes a healthy engine seem slow

All figures are from simulated accelerators.

- **Found by:** the check of 500 offers: `workloads/mooncake` at a fifth of its size, seed 103, with 147 kW asked at 68 s.
- **How it showed:** With no fault, one answer of 18,875 moved after 10 tokens, and its prompt of 26,469 was read again. It came whole and on time, with a gap of 0.79 s. The cut was firm.
- **Cause:** The credit for a finished prompt is divided among the running requests, and each books its part with its next token. A prompt of 2,972 tokens came 0.13 s before the long one's first token, and so held half of that credit.
  A report fell in the 38 ms between their first tokens. `observer.measure` waits for unbooked credit only if its request decodes, so it measured a slowdown of 1.70, where 1.53 lets a request on trial leave.
  A third prompt then held up the first answer's tokens, as admission had foreseen, and the gate ended it as `engine_slow`.
- **Open:** The fix is to count the unbooked credit of waiting prompts too: `t.stage != reserved` in `observer.measure`.
- **Test:** `TestAShortPromptBehindALongOneDoesNotMakeAnEngineSeemSlow` is expected to fail.
