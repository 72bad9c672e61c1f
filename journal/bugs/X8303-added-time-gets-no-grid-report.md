# Time that was added to a grid event after its last report got none

**Found by** reading, and then tests.

**How it showed.** An event of one interval was reported, and then given a second. The utility never heard of that one. Nor did it hear of the time that an event ran between two cancellations, if the leader changed at the second.

**Cause.** Reports are known by their numbers, so that an edit does not repeat one. The number of an event's last report stays the same as the event grows.

**Fix.** The note of a report that ended with its event also has that end. It is owed again once it covers more. A leader looks at its last report again when an event that had ended grows.

**Test.** `TestAnEventThatIsExtendedAfterItsReportIsReportedAgain` and `TestAnEventThatIsCancelledAgainAsTheLeaderChangesIsReportedAgain`, which were seen to fail, as was `TestABatchThatAnExtensionCompletesIsNotRepeatedByNewLeaders` on the fix's first version, and `TestAnExtensionRepeatsNoReportThatItLeavesAsItWas`.

**Cost.** The utility gets the earlier intervals twice, under two names. A report that 0.6.0 sent has no such note, and is not sent again by a new leader.
