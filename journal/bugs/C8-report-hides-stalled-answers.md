# C8: settlement counted 0 late where 20 of 20 answers had stalled

**Found by** the second check of a record.

**How it showed.** All gates froze for 6 s in a cut, under 20 streams. The report said that none was late.

**Cause.** A failover breaks the usual targets by design, so a router stopped judging an answer after one. It should have gone on judging by the 3 s that are promised then.

**Fix.** After a failover or a resume, a gap over 3 s counts as late. Output that is held back has no deadline then, as before.

**Test.** `TestAMovedAnswerIsLateIfItsGapPassesTheRecoveryGap` (`core/attempt`).

**Cost.** None.

## Requests that were never counted

| Missing | Fix | Test |
|---|---|---|
| While nobody led | A stand-in keeps periods, and the next leader borrows them as it does samples | `TestRequestsAreCountedWhileThereIsNoLeader` |
| In a leader's last 6 s | A leader that steps down closes its period. One with a late or refused request closes after 1 s | `TestRequestsAreCountedUpToALeadersDeath` |
| A wait for a stalled router | The kernel says when the request's last byte came | `TestAWaitForAStalledRouterCountsAsLate` |

Periods of 1 s throughout were rejected, since they would make the record of a standing ceiling several times as large.

**Cost.** One `getsockopt` for each request. A controller holds 25 hours of periods, which is a few MB. The record grows faster while users are harmed.

**Still missing.** All requests while no controller plans; up to 2 s of harm before a leader is killed; a wait for a TLS handshake; and a wait on an HTTP/2 connection that has had other data since.
