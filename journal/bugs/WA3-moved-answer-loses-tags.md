# WA3: a moved answer loses thinking tags from its text, or has no text

- **Found by:** the check of 0.6.0's connectors, on real engines with tiny models on CPUs.
- **How it showed:** `re.sub('<think>.*</think>', '', reply)` became `re.sub('.*', '', reply)`. Where `</think>` is a special token, the whole answer came as reasoning. With tools, special tokens came as text.
- **Cause:** The gate stands in for vLLM's parsers while it reads a completion. It removed the tags even where vLLM has stopped that parser, looked for the closing one only in text, and with tools showed all special tokens.
- **Fix:** With tools, the tags stay in text. A probe finds whether they are special, and the closing one is then found by its id. Anything else that looks like a special token is left to the engine's own chat.
- **Test:** `TestAMovedAnswerShowsJustTheTagsThatItsEngineWould`.
- **Cost:** With tools, the first tag in a moved answer's text, even of HTML, costs one more call to the engine.
