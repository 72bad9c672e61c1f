# X8503 (open): jobs still wait for moments, a minute after a release

**Found by** CI's drills, when [X6306's fix](X6306-a-new-tenants-dense-prompts.md) moved their draws. All figures are from simulated accelerators.

**How it shows.** Clients keep 1,000 jobs open, and the release's ramp ends at 190 s. In the run that was traced, the jobs that had waited through the cut had all started by then. New jobs went on waiting, for up to about 2 s each, until 245 s. Four runs of ten have such waits.

**Cause.** A queue counts as a cut's backlog until it is empty, and the bound on a rebound lasts as long. Such clients refill the queue as fast as it is served.

**Tried,** on ten seeds from 91000, with a cut of 70 kW. Every rule offers 73 kW, and completes 883,000 requests with none late or refused. The code is in the commit "Try small changes for the open bugs of admission and the planner".

| The bound ends | Last wait, mean and latest | Releases that rebound | Most over the run with no command |
|---|---|---|---|
| **10 s after the queue is empty** | 218 and 255 s | 0 | 1.5% |
| 3 s after that (`lasting=3`) | 218 and 255 s | Not measured | Not measured |
| 10 s after no job has waited for 3 s (`young=3`) | 200 and 205 s | 1 | 5.8% |
| The same with 1.5 s | 201 and 207 s | 3 | 6.2% |

Ending the waits passes the 3% that a backlog may add. These jobs may wait for an hour, so the bound stays.

**Test.** `TestClientsThatKeepSoManyJobsOpenAreCutAndReleased` is expected to fail.
