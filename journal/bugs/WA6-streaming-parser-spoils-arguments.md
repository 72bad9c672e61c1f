# WA6: vLLM's streaming parsers spoil a call's arguments

- **Found by:** the comparison with vLLM 0.10.2's direct answers.
- **How it showed:** With no fault, a streaming client got `125` where the model had written `1250.75`. Other calls lost their name or their last brace.
- **Cause:** The parsers compare partial JSON from step to step, and swallow steps that they cannot place. The gate passed on what they gave.
- **Fix:** A choice's finish waits while the chat template writes its calls again. They pass if that gives the model's own tokens. Otherwise the model writes them again, unstreamed, or the answer ends in an error. See [checking streamed calls](../checking-streamed-calls.md).
- **Test:** `TestAStreamedCallHasTheArgumentsThatItsModelWrote`, which was expected to fail before the fix, and `TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly`, both on real vLLM. `TestACallIsAskedForAgainOnlyIfItsStreamSpoiltIt` and `TestASpoiltCallThatCannotBeReplacedIsAnError` were seen to fail with the check switched off.
- **Cost:** Two short calls to `/tokenize` for each streamed answer with calls. A doubted call is generated twice, and its context is tokenized up to three more times.
