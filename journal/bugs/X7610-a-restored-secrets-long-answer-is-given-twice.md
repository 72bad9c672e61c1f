# A restored secret's long answer was given twice

**Found by** a check that changes credentials during a keyed answer.

**How it showed.** A secret was replaced, then put back beside its successor, while one of its answers ran for 100 s. A repeat got another answer 80 s after the first had ended.

**Cause.** `settleScope` returned Held before it renewed the record of the secret's scope. That record lapsed while its keys lived, and the secret got a new scope.

**Fix.** A router renews that record first, whoever owns the scope, while a request that was given the scope is open or has ended since the last renewal. Refused requests do not count, or a client that keeps trying would be refused for ever.

**Test.** `TestALongAnswerOfASecretThatIsPutBackGetsNoSecondAnswer` failed before the fix. It renews scopes by hand, so `TestARouterRenewsTheScopeOfAnOpenRequestByItself` covers the timer, and was seen to fail without it.

**Cost.** Such a secret's callers' keys are refused until 3 minutes after its last long answer, and not after it was put back.
