# A restored secret's long answer is given twice

**Found by** a check that changes credentials during a keyed answer.

**How it showed.** A secret was replaced, then put back beside its successor, while one of its answers ran for 100 s. A repeat got another answer 80 s after the first had ended.

**Cause.** `settleScope` returns Held before it renews the record of the secret's scope. That record lapses while its keys live, and the secret gets a new scope.

**Fix.** None yet. The record should be renewed while calls that got the scope are open. Refused calls must not count.

**Test.** `TestALongAnswerOfASecretThatIsPutBackGetsNoSecondAnswer` is expected to fail.
