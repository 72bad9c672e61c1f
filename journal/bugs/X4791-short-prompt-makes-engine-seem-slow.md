# X4791: a short prompt behind a long one makes a healthy engine seem slow

All figures are from simulated accelerators.

- **Found by:** the check of 500 offers: `workloads/mooncake` at a fifth of its size, seed 103, with 147 kW asked at 68 s.
- **How it showed:** With no fault, one answer of 18,875 moved after 10 tokens, and its prompt of 26,469 was read again. It came whole and on time, with a gap of 0.79 s. The cut was firm.
- **Cause:** The credit for a finished prompt is divided among the running requests, and each books its part with its next token. A prompt of 2,972 tokens came 0.13 s before the long one's first token, and so held half of that credit.
  A report fell in the 38 ms between their first tokens. `observer.measure` waits for unbooked credit only if its request decodes, so it measured a slowdown of 1.70, where 1.53 lets a request on trial leave.
  A third prompt then held up the first answer's tokens, as admission had foreseen, and the gate ended it as `engine_slow`.
- **Tried:** Counting the unbooked credit of waiting prompts too, with `t.stage != reserved` for `t.stage == decoding` in `observer.measure`. The test below then passes, and the drill keeps every promise. It was not run on real processes.
- **Why not:** That fix shifts seeded drills, and was not kept, since two of the virtual tests then fail:
  - Seed 1 of `predictions/new-keys` becomes firm, so its entry in `openBugs` would have to go.
  - `TestAWaitForALeaderDoesNotRaiseABaseline` finds the baseline 1.11 kW lower after the wait, where 1 is allowed either way. Without the fix it is 0.98 lower.
    With or without it, the baseline is 0.7 to 2.0 kW lower on seeds 1 to 12, and over 1 on nine. So that test passes by its seed. Why the baseline is lower was not traced, and should be first.
  - On six seeds it does more harm than the bug: `bursty-keys` newly promises 26.3 kW and gives 15.8 on seed 5, and the firm cut with affinity falls under its bounds, on seed 13 and in total (168.5 kW, where 172.1 are needed). Several marked failures also vanish. None of that was traced.
- **Fix:** Only a measurement that would be believed at once, as over 1.15 times the last, waits for that credit. Any other raises the slowdown by under 5%, and the credit is booked in the next.
  The wait is short, since nothing is measured while much prompt work is owed. In `larkspur-peak` at 0.03 and `workloads/mooncake` at 0.1, the wider rule would have put off 18 of 64,985 measurements, and this one none.
  So it shifts fewer seeded drills, though it does shift a fleet with agents. The tests of the baseline and of affinity pass. The drill that found the bug was not run again: the code has changed too much for its seed to mean the same.
- **Test:** `TestAShortPromptBehindALongOneDoesNotMakeAnEngineSeemSlow` measured 1.58 before the fix.
