# X2803: on gpt-oss with tools, sampled answers failed though the engine follows a seed

**Found by** the check of the fixes to the request path, on real llama.cpp with a tiny model.

**How it showed.** A failover ended in `answer_failed` with `"seed": -1`, or after one kill in the thinking and one in the text.

**Cause.** -1 was taken for a seed. And continued reasoning starts the seed's draws again, so no fresh run could write the text after it.

**Fix.** A seed that means none is replaced, and such reasoning starts again: see [X2802](X2802-seed-repeats-a-bad-call.md).

**Test.** `TestOnlyASeedThatMeansNoneIsReplaced`, `TestAnAnswerHasANewSeedUntilItsClientHasText`.

**Cost.** A failover in the thinking makes it start again.
