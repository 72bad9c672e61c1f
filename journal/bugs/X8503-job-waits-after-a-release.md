# X8503 (open): a job still waits a minute after a release

- **Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. That file has the rates before and after, on simulated accelerators.
- **How it shows.** That happens in about one cut of six.
- **Cause.** It has not been traced.
- **Fix.** None has been tried.
- **Test.** `TestClientsThatKeepSoManyJobsOpenAreCutAndReleased` is expected to fail.
