# X8502 (open): a cut downgrades flexible work though jobs could wait

- **Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. That file has the rates before and after, on simulated accelerators.
- **How it shows.** Up to 2% of flexible work goes to the small model, in over half of all runs.
- **Cause.** By reading, [a margin is counted twice](../depth-and-low-figures.md).
- **Fix.** None has been tried.
- **Test.** `TestJobsWaitBeforeAnythingIsDowngradedAndCauseNoRebound` is expected to fail.
