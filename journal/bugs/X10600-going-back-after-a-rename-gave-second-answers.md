# Going back to 0.6.0 gave second answers if an API key had been renamed

**Found by** a check of the operator's tools, on real processes.

**How it showed.** A busy API key was renamed, and a router later went back by the runbook. It gave 6 of 6 repeats a second answer, both 5 s and 330 s after the rename.

**Cause.** A busy secret keeps its old name as [its scope](../scope-of-a-key.md), and 0.6.0 hashes with the present one. The runbook had no step for that.

**Fix.** 0.6.0 cannot change, so the runbook now holds back callers' keys for 4 minutes first. A scope's records last 3 minutes from a renewal that can come 15 s after its last use. Each scope is then its name again.
Giving the old name back is not safe: a key that has been idle since already has the new name as its scope, and nothing shows the operator which it has.

**Test.** The check's case, with the pause: 0 of 6 repeats got a second answer. No test in the project runs the runbook's step.

**Cost.** Callers' keys are refused for 4 minutes more, at a site that has changed an API key. An operator who skips the step still gets second answers.
