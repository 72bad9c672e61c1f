# X4704: `retire` returned before the hand-over if the leader changed

**Found by** the check of the fix to [X3604](X3604-retired-gate-passes-nothing-on.md), on real processes.

**How it showed.** A gate with 3,000 kept answers was retired, and the leader got a SIGTERM just as the gate left the roster. `retire` returned after 0.1 s, and the machine was switched off. 197 to 200 of 200 repeats got `answer_failed`, and 174 with the leader killed. Now none does, either way.

**Cause.** A leader listed such a gate only once it had heard its `Keeps`, and `retire` takes one list without the name as final.

**Fix.** For its first 3 s, a leader lists a retired gate whose departure is still in the roster, until it hears that the gate keeps nothing. A controller that stops leading while it makes the list refuses, so the next leader is asked.

**Test.** `TestANewLeaderWaitsToHearWhetherARetiredGateHasPassedOnItsAnswers`.

**Cost.** For 3 s after an election, a machine that was retired and switched off in the last few minutes is listed as `retiring` again.

**Limit.** A gate that no leader hears for 3 s is still taken to have stopped.
