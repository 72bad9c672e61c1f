# X902: a "now" event with one unusable interval never ran its later ones

**Found by** the check of the fixes to admission and status. The fix of X503 and X504 caused it.

**How it showed.** Of four intervals, the first had an unknown level. No command was ever made, even once it was over. With a start time, the other three ran.

**Cause.** A version is read from its call, not from the present, so the past interval's error left it unjudged for good.

**Fix.** An unusable interval that is over is skipped, unless it only waits for its program's unit (`control/openadr/startnow.go`). If nothing else is asked, the error stands, since the edit may be a new call.

**Test.** `TestACallOfNowRunsOnceItsUnusableIntervalIsOver` (`control/openadr`).

**Cost.** None.
