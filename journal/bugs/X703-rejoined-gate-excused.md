# X703: a router with an old roster excused a gate that had joined again

**Found by** `TestAKeyHasOneAnswer`, with 20,000 schedules of each kind.

**How it showed.** One schedule in 60,000 had two answers, once the new reminders had shifted the model's random draws. A gate left, joined again and took a seal. The other crashed, and forgot which roster was the latest.

**Cause.** A router that had missed the join asked the first gate in its census. That refused the old roster, the refusal counted as silence, and a silent gate that has left is excused.

**Fix.** A census in which any gate knows a later roster excuses nobody.

**Tests.** `TestAGateThatHasLeftIsNotExcusedIfItKnowsALaterRoster` (`core/attempt`).

**Cost.** None.
