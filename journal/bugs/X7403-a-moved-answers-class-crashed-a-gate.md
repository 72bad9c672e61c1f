# X7403: a moved answer of an unknown class crashed a gate

- **Found by** a test of LK1's fix, whose first proposal named no class.
- **How it showed.** The gate panicked. A moved answer can bring a class that a gate lacks, as when that gate has restarted since the class was removed. That was not tried on separate processes.
- **Cause.** Admission gives such an answer the pool's default class, but its run looked up the class again by name.
- **Fix.** The run then takes its ticket's class.
- **Test.** `TestAMovedAnswerOfAClassThatTheGateLacksIsReserved` was seen to fail without the fix.
- **Cost.** None.
