# X803: a request with a large estimate was refused whenever another was open

**Found by** the check of the fixes to dialects and memory.

**How it showed.** On nodes of 512 MiB, 20 alternatives with a cap of 32,000 tokens got a 429 on every try while another key had one small request open.

**Cause.** The fix of S5 capped an estimate at half of the budget, which a key gets only while nobody holds anything. Its tests used an empty budget.
The charge for parsing, and the wait for room for a large reply, had the same mistake.

**Fix.** All four ask for at most `Budget.Largest`, three eighths, which fits while others hold a quarter. That also leaves the key room for its small requests.
Taking whatever is free was rejected: it would admit any number of keys on ever smaller reservations.

**Test.** `TestALargeEstimateFitsBesideAnotherKeysRequest`, `TestALargeEstimateOfLogprobsFitsBesideAnotherKeysRequest`, `TestALargeWaiterDoesNotNeedAnEmptyBudget`.

**Cost.** The largest reservations are a quarter smaller. The rest is charged as it comes.
