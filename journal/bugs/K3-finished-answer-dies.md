# K3: a finished answer died with its gate, and a repeat got another

**Found by** the project's own journal, and the record of clients.

**How it showed.** A keyed request ended, its gate was killed or stopped, and the repeat got other text under another id.

**Cause.** The text was only in that gate's memory, and a lost run was always replaced.

**Fix.** The registrars' seal forbids a new run, so the repeat gets `answer_failed`. Only a later try of the one client that may have had it runs again. On SIGTERM a gate passes its answers to others. See [Sealing an answer](../sealing-answers.md).

**Tests.** `TestARepeatOfAnAnswerThatDiedWithItsGateGetsAnErrorThatIsNotRetried`, `TestEveryAnswerOutlivesARollingRestartOfEveryGate` and `TestOnlyItsOwnClientGetsALostAnswerMadeAgain`.

**Cost.** A repeat that 0.4.0 served with a new answer now gets an error, for 2 minutes. The key is still forgotten if every node that knew it crashes.
