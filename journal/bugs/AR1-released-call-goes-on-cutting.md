# AR1: a call was released, and sites went on cutting

**Found by** the check of 0.6.0's commands.

**How it showed.** `release` exited with 0, or was refused for good, while parts stayed in force. It took one of: parts that had moved and a lost giver, a wrong clock at either end, a release that was half sent, an id that the site had used before, or a recovery at either end.

**Cause.** Each change was sent until it was acknowledged once, and several things acknowledged it falsely or refused it. The ledger took a withdrawal of an ended revision for a repeated command, so `State` never saw it. A part was known by its start as well as its id. The rules for clocks left out calls. A release took the first command with its id.

**Fix.** See [sites keep comparing](../sites-keep-comparing.md). A withdrawal reaches `State` while that has any revision, whatever its start. Every leader withdraws what another site shows as open and it knows to have ended. A release that could mean two commands is refused until one is named as `ID@SITE`. A call that is given again comes as a higher revision.

**Tests.** Those of `cli/area_test.go`, from `TestACallWhosePartsHaveMovedIsReleasedWithoutItsGiver` to `TestACallThatARecoveryLostCanBeGivenAgainAndReleased`, and `TestEachSiteComesToHoldWhatWasLastAcknowledged` in `control/api`. All run real ledgers.

**Cost.** Entry format 7. A release by an id that two open commands share is now refused. The release of a call that has run to its end is sent too, so it exits with 5 while a site is away. A repeated release waits up to 0.7 s longer.
