# Every Messages request got a 400 on vLLM with a Mistral tokenizer

**Found by** the client check, on a mock written from vLLM's source.

**How it showed.** Chat worked, and Messages was rejected for a field that its client had never sent.

**Cause.** Messages always switches thinking on or off in `chat_template_kwargs`, which such an engine rejects.

**Fix.** The proof of continuation notes an engine that takes its question, but not with the switch. That engine is not sent the switch, and its one proof holds for every request.

**Test.** `TestAnEngineThatTakesNoSwitchForThinkingIsSentNone`. No real vLLM was run.

**Cost.** A chat client that sends just the same two switches has them left out too. Any other arguments reach the engine, which rejects them.
