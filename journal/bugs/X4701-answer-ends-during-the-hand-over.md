# X4701: a gate lost the answers that it finished during its hand-over

**Found by** the record of clients' requests, on real processes.

**How it showed.** In a rolling restart with `--drain-timeout` or a second signal, 34 of 789 answers that clients had whole got `answer_failed` when they were repeated.

**Cause.** Runs that outlasted the drain went on while the gate passed on its answers, which it had listed once. One that ended then was sealed, and went with the gate.

**Fix.** The gate first ends every run whose key is not private, with the cause `gate_stopped`. Routers are told `abandoned` ([X5104](X5104-earlier-router-panics-on-a-new-cause.md)), and move those at once.

To add late answers to the hand-over would leave the same gap at its end, unless the runs were ended then.

**Test.** `TestAnAnswerThatOutlastsItsGatesDrainIsKept` (`serve/router`).

**Cost.** An answer that would have ended in that second or so is now moved.
