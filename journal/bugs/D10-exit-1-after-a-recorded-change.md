# Exit 1 could follow a change that was recorded

**Found by** the operator's check, from reading.

**How it showed.** One controller recorded a change and its reply was lost. The next answered 401 or 404, and the verb exited 1, "not recorded".
Reading on gave three more ways: `--json` to a full disk, a `retire` that someone undid while it waited, and a retirement whose reply found that the leader had not planned yet.

**Cause.** The client took any 4xx as the last word on the call, though it speaks for one copy only. The others returned a plain error after the change.

**Fix.** The leader sends the ticket back with an answer that holds for all copies. Any other refusal ends the call only if no copy is in doubt; else the outcome is unknown (exit 4). A failure after the change exits 5.

**Test.** `TestARefusedKeyDoesNotSettleAnUnknownOutcome` in `control/api`.

**Cost.** None.
