# X1105: restarting three or more gates at once lost finished answers

**Found by** the check of the core, and by [the strict model](../arbiters-and-diaries.md#a-strict-model).

**How it showed.** Ten gates were restarted five at a time. 37 of 600 repeats got `answer_failed`, though every text was on a live gate.

**Cause.** Only heirs learned where an answer had been passed. Its registrars came back with its old place, and were sure of it.

**Fix.** Before a router calls a text lost, it asks the key's 64 best-ranked gates. Nor does it count its own outage toward the 30 s for which it waits for a silent gate.

**Tests.** `TestAnAnswerIsFoundAtItsHeirThoughEveryRegistrarHasItsOldPlace` and `TestARouterDoesNotCountItsOwnOutageAgainstAnAnswersGate` (`core/attempt`).

**Cost.** Up to 64 small messages for a repeat whose text is lost.
