# X9103: a fallback could still cut an answer short

**Found by** reading the fix of [X8202](X8202-fallback-cut-an-answer-short.md). Each case was then shown in a test, which was seen to fail without its fix.

| How it showed | Fix | Test |
|---|---|---|
| A client first heard from home after a pool's gates had left, and was told 0 | A router gives the pool's last context | `TestARouterGivesAPoolsContextAfterItsGatesHaveLeft` |
| A client had asked home only for `/v1/models`, as the manual advises, and was told no context | That reply gives every pool's | That test, and `TestAFallbackIsToldTheContextsThatCameWithHomesListOfModels` |
| A fallback ran a flexible request on a short pool that home lacks | For a pool that home lacks, home's longest stands in | `TestAFallbackWhoseSmallPoolIsShorterServesOnItsLarge` |
| A fallback whose small pool alone was shorter refused every uncapped flexible request | It serves them without a downgrade | The same |

**Cost.** Those requests save such a fallback no power.

**What was left** is [X9105](X9105-new-router-knows-no-departed-context.md).
