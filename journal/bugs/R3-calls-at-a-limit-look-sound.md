# Calls that a limit had ended were called sound

**Found by** the check of the fixes to the request path, as two leads.

**How it showed.** An answer that met `max_tokens` between two calls ended in `tool_calls`. A call that the context cut just after its name got `{}`, if all its parameters were optional.

**Cause.** vLLM may say `tool_calls` whatever ended the answer. The gate corrected that only if some arguments were broken or missing, and did not know the context.

**Fix.** Calls that used up `max_tokens`, or the context that the engine lists, end in `length`. This also catches an engine that closes a cut call's JSON itself.

**Test.** `TestACallThatTheCapCutShortEndsInLength`. Its case of a whole call at the cap expected `tool_calls`, which was the bug.

**Cost.** Calls that end by themselves on the very last token of the cap, or within two of the context's end, also get `length`.
