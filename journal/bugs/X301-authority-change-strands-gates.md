# X301: replacing the authority shut out every enrolled gate

**Found by** the check of the operator's tools, following the runbook.

**How it showed.** After the third change every request got 503, for up to an hour, while status had said `healthy` and gates were ready.

**Cause.** An enrolled gate's certificate is signed by a controller's, so it was still of the old authority. It renewed only on a timer.

**Fix.** A gate notes the authority of each controller or relay that it dials. If that is not its own, or is not trusted, it renews within 2 s, and then ever less often while the two still differ.
Every controller restarts in the second change, so every gate dials one.

**Test.** `TestAGateFollowsAChangeOfAuthorityWithinSeconds` (`control/enrol`).

**Cost.** A few more enrolments for each gate while controllers are of two authorities.
