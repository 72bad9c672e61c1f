# X303: an enrolled gate's certificate ended with its controller's, unnoticed

**Found by** the check of the operator's tools.

**How it showed.** A gate enrolled in the last hour of a controller's certificate. The controller was renewed in time, but once the router restarted every request got 503, under `healthy`.

**Cause.** A gate's certificate ends no later than its signer's, and the gate slept 30 to 60 minutes after any renewal, whatever it had been given.

**Fix.** It waits at most half of the time that is left, and warns when that is under a day.

**Test.** `TestAGateRenewsBeforeTheCertificateOfItsControllerEnds` (`control/enrol`).

**Cost.** None.
