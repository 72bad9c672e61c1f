# A call that its engine cut at its own cap, and closed, looked sound

**Found by** the check of the fixes to the request path.

**How it showed.** With no `max_tokens`, vLLM stops at the cap in the model's generation config. It may close the call's JSON and say `tool_calls`.

**Cause.** The gate did not know that cap.

**Fix.** vLLM rejects a `min_tokens` above the cap, and names the cap. The gate asks so when the engine comes up, and calls that end at exactly that count get `length`. SGLang and llama.cpp say `length` themselves.

**Tried.** Judging by the events alone, such as a closing piece that comes with no new token. SGLang sends a sound call's last pieces with one count too, so that would spoil sound calls.

**Test.** `TestACallThatItsEngineCutAndClosedEndsInLength`. It now runs a gate, whose mock names its cap as vLLM's source does. The earlier form gave only events that a sound call also has. No real vLLM was run.

**Cost.** One more request when a vLLM engine comes up, which runs nothing. Another engine that hid its cap and its reason could not be caught.
