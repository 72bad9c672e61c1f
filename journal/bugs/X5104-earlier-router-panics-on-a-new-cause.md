# X5104: a router of an earlier build panicked on the cause `gate_stopped`

**Found by** the check of the fix to [X4701](X4701-answer-ends-during-the-hand-over.md), with which it came, on real processes.

**How it showed.** Gates with `--drain-timeout` were restarted beside routers of cdc7b381. 8 to 11 keyed streams a run broke with no end, one for each panic.

**Cause.** The cause was new, and the protocol was not. A router had no counter for a cause that it did not know.

**Fix.** A gate tells routers `abandoned`, from which they go on in the same way. No stream now breaks. A router also passes over the counter of an unknown cause.

**Test.** `TestAnAnswerThatOutlastsItsGatesDrainIsKept` (`serve/router`). No gate sends an unknown cause, so `TestAnAnswerGoesOnAfterACauseThatItsRouterHasNoCounterFor` takes a router's counters away. Without the guard, its stream breaks.

**Cost.** Routers count these moves as `abandoned`. Only the gate's metrics say `gate_stopped`.
