# OP2: a node drained only after its certificate had expired, and a hung pod could wait two hours

**Found by** the checks of 0.6.0's deployment, and of faults known from other projects.

**How it showed.** A router whose token was revoked lost all four of its keyed answers when the controllers restarted during its drain. By reading, a pod that failed its liveness probe got the whole grace period of 7,200 s.

**Cause.** The drain began at expiry, when the node could make no new connection. The probe had no grace period of its own.

**Fix.** A node that cannot renew begins to drain two hours before expiry. With a short certificate it waits until a third of the time since its first failure to the expiry has passed, so that one controller's restart stops nobody. The liveness probe allows 30 s.

**Tests.** `TestACertificateRenewsUntilItsTokenIsRevoked` (`control/enrol`) and `TestAHungPodIsNotGivenTimeToDrain` (`e2e`). No kubelet was run.

**Cost.** With no controller to renew at, enrolled nodes stop after 70 hours and not 72.
