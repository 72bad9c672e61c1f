# X105: a node whose log blocked held its answers for ever

**Found by** the check of the core under faults.

**How it showed.** A gate's standard error was a pipe that nobody read. When its engine died, its answers got only heartbeats until their clients gave up, beside two idle machines.

**Cause.** Logging was a plain write, and gates, routers and controllers all log under the locks that answers and plans need. The gate's links went on pulsing, so no router moved the answers.

**Fix.** Lines go through a queue of 4,096. A line waits 20 ms to be written, so that nothing needs flushing at an exit. After one has waited in vain, none does until the output has caught up.
`ebbgate_log_lines_dropped_total` counts what does not fit.

**Test.** `TestALogThatNobodyReadsHoldsNothingUp` (`base/node`).

**Cost.** A goroutine for each burst of lines. A node that exits while its log is stalled loses what is queued.
