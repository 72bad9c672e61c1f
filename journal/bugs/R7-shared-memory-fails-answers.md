# llama.cpp failed answers when its shared KV memory filled

**Found by** a check on real llama.cpp, started without `--parallel`.

**How it showed.** Eight answers of 320 tokens, on two engines with 512 tokens each, all ended in a 502 in one run.

**Cause.** Its slots then share one memory, and when that fills it ends every running answer with a 500. Each counted as the request's own error, and the second was final.

**Fix.** That error now means a full engine, unless the answer was alone there. The answer moves with nothing held against it. The gate halves the engine's places, and adds one for each eight whole answers.

**Tried.** Lowering the account's memory to what the engine had held, and excusing only that first time. Answers still failed in 5 of 7 runs: two were admitted together again, and collided at 236 tokens each.

**Test.** `TestAnswersSurviveLlamaCppsSharedMemoryFilling`, on the real engine. It passed 10 runs of 10.

**Cost.** Such an engine repeats the work that it lost, and refuses more while it has few places. The planner does not know of them.
