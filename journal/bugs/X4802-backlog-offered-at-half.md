# X4802 (open): a backlog that fills its pool is offered at half of its power

**Found by** the drill of a flood of 70,000 jobs. All figures are from simulated accelerators.

**How it shows.** The site offers about 70 kW of the backlog's 135, and a cut of 80 can be a second late.

**Cause.** Jobs share instances with answers that cannot wait, which keep those awake in a cut. [Keeping jobs off the other lanes](../work-that-can-wait.md#still-weak) raised the offer, but left them waiting beside room.

**Tried.** The reverse: an instance of the Batch lane took other work only as a last resort (`batch`, in the commit "Try small changes for the open bugs of admission and the planner"). These are five seeds from 91000.

| Rule | Offer, kW | Cuts of 80 kW that were firm | Seconds to 90% | Completed | Late, and refused |
|---|---|---|---|---|---|
| **As shipped** | 69.8 | 3 | 9.6 | 340,042 | 0, 1 |
| The Batch lane is kept for jobs | 65.7 | 1 | 10.3 | 340,688 | 0, 1 |

So overflow into that lane is not what costs the offer, and the rule was not kept.

**Test.** `TestAFloodOfJobsIsServedAndCanBeCut` is expected to fail.
