# Every Messages request got a 400 on vLLM with a Mistral tokenizer

**Found by** the client check, on a mock written from vLLM's source.

**How it showed.** Chat worked, and Messages was rejected for a field that its client had never sent.

**Cause.** Messages always switches thinking on or off in `chat_template_kwargs`, which such an engine rejects.

**Fix.** The proof of continuation notes an engine that takes its question, but not with the switch. That engine is not sent the switch, and its one proof holds for every request.

At first the switch was known by its form, so a chat client's own pair was dropped too. The translation now marks its own with `ebbgate_implied_switch`, which no engine is sent.

**Test.** `TestAnEngineThatTakesNoSwitchForThinkingIsSentNone`, which now sends real Messages requests, and `TestAClientsOwnSwitchForThinkingIsNotSilentlyDropped`. No real vLLM was run.

**Cost.** None.
