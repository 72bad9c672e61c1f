# X1805: a gate that controllers turned away was ready after 3 s

**Found by** the check of the fixes to certificates and enrolment.

**How it showed.** Gates with certificates that the site did not trust were restarted in turn, waiting for `/readyz`. The rollout ended with no live gate.

**Cause.** A gate took 3 s with no plan to mean that the controllers were down.

**Fix.** A gate with no seat is unready, and says why, from a handshake with a controller that fails on either certificate until one succeeds.

**Test.** feed `TestAGateThatControllersTurnAwayIsNotListed`.

**Cost.** If the only controller that is up has a bad certificate, a restarted gate is unready though routers may use it.
