# The audit took one continuation's calls for several runs

**Found by** the audit's quick plan, which once gave `ran_twice` for four engine starts on one gate. That run's history was not kept.

**How it showed.** With every answer made one or two words and then a tool call, one run in six failed. Each request that it named had one word, and had been moved from a killed gate to another, where it had three starts.

**Cause.** A continuation that opens with a tool call is in doubt until the engine's parser is known to find calls after text. With only one word there is no earlier word to go on from.
So the gate asks from the end, then from the start, and then, if the model has sampled another word, from the end again. The client gets one whole answer, and work may be repeated after a fault. The audit counted each call as a run.

**Fix.** For an answer of exactly one word and a tool call, up to three starts in a row on one machine are one run, unless it is the first. Every run after the first still needs its own fault.

**Test.** `TestOnlyTheCallsThatContinueOneWordAreOneRun`. The history that failed passes.

**What this does not explain.** The first report named only a router's death, which is no reason to continue an answer. The audit still fails on that.

**Cost.** None to the product. The drills' scorer still counts calls, so a drill on real processes that moves such an answer would report it as doubled.
