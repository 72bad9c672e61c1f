# X4505 (open): with a long stop string, a swallowed continuation pauses for over 3 s

- **Found by:** the second check of the fixes to engines, on mock engines.
- **How it showed:** A tool parser swallowed a moved answer's text. The pause was 1.1 s with no stop string, 3.1 s with one of 40 bytes, and 3.9 s with 55.
- **Cause:** [The wait for the next event](X4004-slow-step-makes-an-answer-think-again.md) grows by a token's time for each byte of the stop string.
- **Not fixed:** Dropping that term was weighed, and not tried. An engine that sends no event while it holds back a stop string would look the same as the parser, and its answer would be written afresh, which paused one for 7 s. A fix needs to know which engines send events meanwhile.
- **Test:** `TestASwallowedContinuationWithALongStopStringIsLeftInTime`, expected to fail. It checks the gate's wait alone.
