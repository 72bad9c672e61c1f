# A fallback with a shorter context could cut an answer short

**Found by** reading `resume` against the rule for peers.

**How it showed.** In a test, a site served a request from a home site with twice its context. The answer would have ended with `length` where home's went on.

**Cause.** Nothing told a fallback the home site's context.

**Fix.** Routers give it in `Ebbgate-Context-Tokens`, and the client passes it on. A site with a shorter one refuses, unless the prompt and its cap are sure to fit. At first home gave one figure for a class, and an identical fallback refused answers of its shorter pool. It now gives each pool's (`TestAFallbackWithTheSameContextsTakesAnAnswerOfTheShorterPool`, seen to fail with one figure).

That change cut answers short in two ways, which checks of it on real processes found:

| How it showed | Fix | Test, which failed before the fix |
|---|---|---|
| Home's gates all stopped, home gave 0, and the client stored that over the real figure | The client keeps each pool's last figure above 0 | `TestAFallbackIsToldTheHomeSitesContext` |
| A fallback with only the small pool took a request that home runs on its longer, large pool | For a pool that it lacks, a site compares the longest context that it could use | `TestAFallbackThatLacksAPoolComparesTheContextThatItHas` |

**Tests.** `TestAFallbackRefusesWhatItsShorterContextCouldCutShort` and `TestAFallbackIsToldTheHomeSitesContext` failed before the fix.

**Cost.** Such a fallback takes no request without a cap. Both sites must be upgraded. [X9103](X9103-fallback-still-cut-answers-short.md) has later cases.
