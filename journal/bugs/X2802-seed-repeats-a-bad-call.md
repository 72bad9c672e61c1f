# X2802, X2803: the gate's seed repeated a bad call, and did not always repeat the text

**Found by** the check of the fixes to the request path, on mocks and on real llama.cpp with a tiny model.

| How it showed | Cause | Fix |
|---|---|---|
| With one bad call in five, 65 of 300 streams failed, and no second run saved any | Every run had [the seed](R1-sampled-answer-not-repeated.md) of the answer's id | The mark's count of restarts goes into the seed. A new start counts even if no reasoning was shown. 11 of 300 fail |
| With `"seed": -1`, a failover ended in `answer_failed` | That was taken for a seed | It is replaced |
| So did a kill in the thinking and then one in the text, on gpt-oss with tools | Continued reasoning starts the draws again, so no fresh run could write the text after it | Where text would be written afresh, reasoning starts again |

**Test.** `TestAnAnswerHasANewSeedUntilItsClientHasText`, `TestOnlyASeedThatMeansNoneIsReplaced`.

**Cost.** On gpt-oss under llama.cpp with tools, a failover in the thinking makes it start again. A bad call is still repeated once the client has text, or with the client's own seed.
