# X2203: a second signal to a site's last enrolled gates interrupted keyed answers early

**Found by** the last check of upgrades and recovery. All figures are from simulated accelerators.

**How it showed.** A site's only enrolled gate, or all four, got two signals in mid-answer and were back in 4 to 7 s. Keyed streams ended after 3 s with "this router knows no gate yet". After SIGKILL they finished whole.

**Cause.** A hurried gate takes its leave, so the roster was empty. A router took that to mean that it had just started, and sent its clients to another.

**Fix.** It does that only if it has never had a gate. Otherwise the answer waits 20 s, as for a dead pool.

**Test.** attempt `TestAKeyedAnswerWaitsAsForADeadPoolWhenTheLastGateLeaves`. On real processes every stream now finishes whole, with one gate and with four.

**Cost.** A router that is left with an empty roster, while others have gates again, can hold a keyed answer for those 20 s before its client tries another.
