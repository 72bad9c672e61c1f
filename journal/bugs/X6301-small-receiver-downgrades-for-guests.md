# X6301 (open): a small receiver downgrades its own requests in a surge of guests

**Found by** drills of a fleet. All figures are from simulated accelerators.

**How it shows.** Two senders surge sixfold, and a receiver with four large instances sends about 7% of its own flexible requests to the small model.

**Cause.** Guests' prompts use up the instances' slack, so its own requests overflow. [Giving guests less of the pool](../pricing-a-grant.md#a-small-receivers-downgrades) added several refusals for each downgrade that it removed.

**Tried,** on 15 seeds from 91000. Nobody was late. The code is in the commit "Try small changes for the open bugs of admission and the planner".

| Rule | Own requests displaced | Runs with any | Refused in the fleet | Completed |
|---|---|---|---|---|
| **As shipped** | 76 | 15 | 489 | 56,737 |
| A flexible request waits for slack before it goes to its next pool (`flexwait`) | 55 | 15 | 469 | 56,757 |
| No guest on an instance that owes 0.3 s of prompts (`guestowed=0.3`) | 59 | 15 | 479 | 56,747 |
| The same with 0.1 s | 43 | 13 | 519 | 56,707 |
| No guest over a prompt load of 0.6, in place of 0.7 | 30 | 12 | 627 | 56,599 |

The first two trials remove a quarter at no cost in refusals, but leave the bug in every run. They act at every site or every receiver, and their cost in firm kW was not measured. None was kept.

**Test.** `TestASmallReceiverDowngradesNobodyForASurgeOfGuests` is expected to fail.
