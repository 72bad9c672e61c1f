# A swapped engine answered under the large model's name

**Found by** the request-path check, on real llama.cpp and on a mock.

**How it showed.** An engine was restarted between two health checks, with a model that no pool lists. For up to 5 s it answered large requests, and `model` gave the large model's name.

**Cause.** The gate objected to the name in an answer's first event only if another pool listed it, and then wrote the expected name over it.

**Fix.** The first event that names a model must name the one that was asked for. Otherwise nothing is taken from the call, the answer moves, and the engine is asked what it serves.
SGLang only repeats the request's name, so the gate also reads `/v1/models` just before each call, and sends nothing unless that lists the model and any adapter.
Asking once for each connection was rejected: a reload in place, or a proxy that switches engines, closes none. So was asking only engines that repeat names, since it is the new engine's habit that matters.
A canary must pass the same check, so an engine that lists one model and answers as another is taken out, with both names in the reason.

**Test.** `TestNothingIsTakenFromAnEngineThatNamesAnotherModel`, `TestACanaryMustComeFromTheModelThatWasAskedFor`, `TestASwappedEngineThatRepeatsTheRequestedNameServesNothing`.

**Cost.** A proxy that lists one name and answers with another no longer works.
Each call takes one more round trip to its engine, about 0.35 ms on llama.cpp, and adds a line to an access log. A swap between those two requests would still pass.
