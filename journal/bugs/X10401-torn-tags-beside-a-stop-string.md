# X10401: beside a stop string, a torn tag lost a call, came as text, or took text with it (partly open)

- **Found by:** a check of clients, on real vLLM 0.10.2 with `hermes`, with no fault.
- **How it showed:** In three ways. A short call beside a string of 36 characters or more vanished, and the answer ended with `stop`. With `parallel_tool_calls: false`, the second call left `ool_cal` in the text. With the string `END`, `x = a [TEND` came as `x = a `.
- **Cause:** The engine's text lags behind its tokens, so its parser gets a call's tag in pieces. The gate guessed which pieces were markup, and each case is a wrong guess.
- **Fix:** [X9703](X9703-text-before-a-call-loses-its-end.md) takes the lag away, so nothing is guessed. The three scripts that showed these now pass.
- **Open:** By reading, all three remain where the text still lags, as X9703 lists. They share its expected-to-fail test.
- **Test:** `checkTagsBesideStops`, in `TestAStreamedCallHasTheArgumentsThatItsModelWrote` on real vLLM.
