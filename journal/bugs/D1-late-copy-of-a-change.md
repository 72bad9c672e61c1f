# A late copy of an operator's change was applied

**Found by** the commands check and the operator's check.

**How it showed.** With the first controller in the list paused, or behind a slow link, `uncordon` succeeded through the next. A later, acknowledged cordon then vanished.
In the same way, a cut that had been refused with exit 1 became active once the deeper cut was released.

**Cause.** The client, the dashboard and the forwarding controller all send copies of a change and abandon the slow ones. Only a command that had been recorded was safe against its own copies, by its id.

**Fix.** Each change carries a ticket from the leader, and the state machine keeps a receipt for each: see [the design](../tickets.md).

**Tests.** `TestNoCopyOfAnAnsweredCallChangesAnything`, `TestACallThatWasGivenUpOnUndoesNoLaterAnswer` and `TestAForwardedCopyGetsTheFirstOutcome` in `control/api`; `ticket_test.go` in `core/command`.

**Cost.** One more round trip for each change, which waits for no disk. Entry format 5. Up to 1,000 receipts in a snapshot. The command line of 0.5.0 cannot change anything on controllers of 0.4.0, and says so.
