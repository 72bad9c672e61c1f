# A stale controller drew all gates, so none stood in

**Found by** the check of the core under faults.

**How it showed.** One controller missed a command, and then the leader died. The third had the command, but never stood in, and there was no status.

**Cause.** Gates gather on the volunteer with the lowest address. The stale one could not stand in, but went on offering to.

**Fix.** A volunteer that hears of a change which it lacks stops offering. It remembers that after the gates have left, or it would draw them back.

**Test.** `TestAVolunteerThatIsBehindLeavesTheGatesToAnother` in `control/controller`.

**Cost.** None.
