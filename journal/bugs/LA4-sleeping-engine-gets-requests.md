# A sleeping engine gets requests

**Found by** a case of an earlier release, run again on 0.6.0.

**How it showed.** Requests went to sleeping engines until they were overdue, and an idle site then read over a third too high.

**Cause.** vLLM passes `/health` while it sleeps, and the gate reads neither `vllm:engine_sleep_state` nor `/is_sleeping`.

**Fix.** None has been tried.

**Test.** `TestAnEngineThatSaysThatItSleepsGetsNoRequest` is expected to fail.
