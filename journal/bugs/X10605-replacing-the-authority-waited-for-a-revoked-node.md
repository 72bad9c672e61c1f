# The steps for a new authority waited for the node that they were to shut out

**Found by** a check of the operator's tools, on real processes.

**How it showed.** A gate's token was revoked under 0.6.0, and the gate ran on. A minute after step 2, status still said that it had not followed, and it started 46 requests in 4 s.

**Cause.** The runbook said to wait for every node. One whose token is revoked cannot renew, so it never follows.

**Fix.** The runbook leaves such nodes out of the wait, and first retires those that are gates.

**Test.** The check's case, with the gate retired: status named no node, and the gate started no request. No test in the project runs these steps.

**Cost.** None. A router cannot be retired, so status names it until it is shut out.
