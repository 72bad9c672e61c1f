# K1: a rolling restart gave a key a second answer

**Found by** the request-path check.

**How it showed.** Five of six gates were restarted in turn. About 30 of 100 keys whose answers were on the sixth got other text, with a 200.

**Cause.** A restarted registrar stored a repeat's reservation, and kept it after it was dropped. Once that reservation's gate had restarted too, it read as a real run that was lost, and no census was taken.

**Fix.** A request withdraws the reservations that it drops. No pointer spares a census any more, and a stopping gate passes its memos on. [Sealing an answer](../sealing-answers.md) has the design.

**Tests.** `TestEveryAnswerOutlivesARollingRestartOfEveryGate` (`serve/router`), and the rolling restarts of `TestAKeyHasOneAnswer`.

**Cost.** A gate takes a moment longer to stop.
