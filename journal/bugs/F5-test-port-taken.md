# F5: a test's program found its port taken

**Found by** CI: `TestAStoppingProxyFinishesItsAnswers` failed once with "address already in use".

**Cause.** The test asked the kernel for a free port, closed it, and then started the program. Another socket could get the port in between.

**Fix.** The port is held by a socket that does not listen, as a local cluster's ports already were. All six users of `freeAddress` gain by it.

**Test.** None of its own: it is a race in the tests.

**Cost.** None.
