# A swapped engine answered under the large model's name

**Found by** the request-path check, on real llama.cpp and on a mock.

**How it showed.** An engine was restarted between two health checks, with a model that no pool lists. For up to 5 s it answered large requests, and `model` gave the large model's name.

**Cause.** The gate objected to the name in an answer's first event only if another pool listed it, and then wrote the expected name over it.

**Fix.** The first event that names a model must name the one that was asked for. Otherwise nothing is taken from the call, the answer moves, and the engine is asked what it serves.
A canary must pass the same check, so an engine that lists one model and answers as another is taken out, with both names in the reason.

**Test.** `TestNothingIsTakenFromAnEngineThatNamesAnotherModel`, `TestACanaryMustComeFromTheModelThatWasAskedFor`.

**Cost.** A proxy that lists one name and answers with another no longer works.
An engine that only repeats the request's name, as SGLang does, is still found out only by a failed health check or by the next look at `/v1/models`, within 5 s.
