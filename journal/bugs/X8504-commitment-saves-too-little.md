# X8504 (open): a commitment saves under 30 kW on 100 large instances

- **Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. That file has the rates before and after, on simulated accelerators.
- **How it shows.** That happens in two runs of five.
- **Cause.** About 1 kW of it is probably a cost of X4795's fix.
- **Fix.** None has been tried.
- **Test.** `TestACommitmentIsFirmOnLessPower` is expected to fail.
