# A secret that was put back got second answers

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** An API key's secret was replaced, and the old one was then put back, in place of the new one or beside it. All six repeats got another answer. So did one at a router that had not yet had the new file.

**Cause.** A secret whose scope another owned was given a new scope, even while it was removed. Its keys were then hashed anew.

**Fix.** A secret's scope never changes while its record lasts. If another secret in force owns that scope, the first has its callers' keys refused until the record has lapsed. Sharing the scope could give one customer another's answers.

**Tests.** `TestACallersKeyKeepsItsAnswerWhenItsSecretIsPutBack` and `TestASecretThatIsPutBackBesideItsSuccessorGetsNoSecondAnswer` both failed before the fix.

**Cost.** A secret that is put back beside its successor gets a 503 for callers' keys for up to 3 minutes. An idle secret's first request takes two more round trips to the table.
