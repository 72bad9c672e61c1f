# X8107: a pythonic call with a negative number gave an empty answer

- **Found by:** a check of clients and tool calls, on real vLLM 0.10.2.
- **How it showed:** With no fault, `[write(n=-3)]` ended in `stop`, with no text and no call.
- **Cause:** vLLM's parser cannot read a minus sign, and swallows the call. The gate read such a list only if the stream had had a call, and asked again only after nine silent tokens.
- **Fix:** It reads a list that names a tool on offer. An answer with no text is asked for again after four. A stop string no longer raises either limit, nor ends the check, as it did in a first fix.
- **Test:** `TestAShortPythonicCallThatItsParserSwallowsIsRead` and `TestAStopStringHidesNoSwallowedOutput`, both seen to fail without the fix. `TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly` has the case on real vLLM.
- **Cost:** Such a call is written twice.
