# X4785: repeats that wait for a seal hold a gate's drain

- **Found by:** the record of clients' requests, where drains took 72 to 118 s. Real routers and gates in one process then showed it.
- **How it showed:** An answer had ended, and could not be sealed since two gates had lost their diaries. With three clients repeating it, its gate was still draining after 8 s. With one it stopped in 0.35 s, and with none in 0.25 s.
- **Cause:** A draining gate waits until it has no reader, and still takes new ones. A router keeps its stream open while it waits for the seal, so overlapping repeats always leave one.
- **Open:** No fix was tried. The gate could stop waiting for readers that came after its last answer ended, since it passes that answer on.
- **Test:** `TestRepeatsThatWaitForASealDoNotHoldAGatesDrain` is expected to fail.
