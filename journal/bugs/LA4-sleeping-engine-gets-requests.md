# A sleeping engine gets requests

**Found by** a case of an earlier release, run again on 0.6.0.

**How it showed.** Requests went to sleeping engines until they were overdue, and an idle site then read over a third too high.

**Cause.** vLLM passes `/health` while it sleeps, and the gate read neither `vllm:engine_sleep_state` nor `/is_sleeping`.

**Fix.** Either sign now fails the engine's probe, so it takes no work and is not taken for busy.

**Tests.** `TestAnEngineThatSaysThatItSleepsGetsNoRequest` and `TestAnEngineWithNoMetricOfItsSleepIsAskedWhetherItSleeps` were seen to fail without the fix. No real engine was put to sleep.

**Cost.** One more call in each probe of a vLLM that has `/is_sleeping`. Requests can still reach an engine in the 2 s after it falls asleep, and then move.
