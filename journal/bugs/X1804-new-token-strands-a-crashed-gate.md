# X1804: the steps to replace the authority kept a crashed gate off the site

**Found by** the check of the fixes to certificates and enrolment.

**Cause.** The runbook had a new `join.env` put on the hosts of running gates, only for its pin. But it held a new token too, so a gate that then crashed was refused its own name for 15 minutes, or 4 hours in a cut.

**Fix.** `ebbgate join-token --pin-only` prints the pin, and the runbook changes only that line. A host gets its new token while its gate is stopped, after the controllers have the new credentials.

**Test.** cli `TestThePinIsPrintedWithNoNewToken`.

**Cost.** None.
