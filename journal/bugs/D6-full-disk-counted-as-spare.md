# A follower that could not write counted as spare

**Found by** the commands check and the operator's check.

**How it showed.** With one follower's disk full, status said `healthy` with one controller to spare. Stopping the other follower then stopped all commands. With no leader, status also counted whoever answered.

**Cause.** A follower was counted if it answered heartbeats, which need no disk.

**Fix.** Each member tells the others of a failed write, or of a failed probe if it has had nothing to write. Such a member is not spare, and status names it. While none leads, none is spare.

**Test.** `fulldisk_test.go` in `control/ledger`.

**Cost.** None. The news takes up to a second after a write fails, and up to 6 s on an idle ledger.
