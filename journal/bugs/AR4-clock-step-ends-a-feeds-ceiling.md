# AR4: a step of the clocks ended a feed's ceiling, and lost a call's release

**Found by** the check of 0.6.0's commands, and the review of its design.

**How it showed.** After the clocks stepped 2 hours ahead, a ceiling of an hour ended at 15 minutes. So did a call at a giver outside its area, whose release then did nothing.

**Cause.** Commands are in three lists, and the test of whether a step would skip one read only the first.

**Fix.** `State.every` yields all three, and each rule for clocks and situations uses it. Entries from before format 7 still leave out the calls.

**Tests.** `TestNoStepOfTheClocksSkipsACommandOfAnyKind` in `core/command`.

**Cost.** A true step is now also ignored for as long as a feed's ceiling or a call lasts.
