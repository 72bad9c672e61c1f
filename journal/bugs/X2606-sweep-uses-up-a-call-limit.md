# X2606: the sweep of old events used up a server's limit on calls

**Found by** the check of the fixes to commands.

**How it showed.** A mock utility listed 5,000 old events and allowed 600 calls a minute. The connector made 3,060, and a live call was recorded after 42 s, where it had taken 1.6.

**Cause.** The sweep, which was [a fix to G6](G6-old-event-in-a-long-list.md), backed off only once the allowance was spent.

**Fix.** That fix was undone.

**Test.** None of its own, since the code is gone. G6's test was put back as it had been.

**Cost.** G6 came back.
