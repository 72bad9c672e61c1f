# AR5: wrong clocks and two reboots ended a cut for good

**Found by** the project's own journal.

**How it showed.** The controllers rebooted with clocks 3 hours ahead, which ended a cut. After a second reboot no correction brought it back. Nor did one that came over a day late.

**Cause.** The second guess replaced the first. Its floor was the latest time in the record, which the wrong clock had written, so the true time looked refuted.

**Fix.** A guess lists the commands that its supposed outage took time from, each with the earliest that the true time can be. The next guess carries these doubts on, by the time that is known to have passed. A boot or a step back to a time that a doubt allows puts the command back, unless it was released. Nodes that confirm the second guess settle only that one, since they may count from the first. A doubt lapses once the command would be over even with no outage, so it needs no limit of a day.
Merging the two guesses was rejected: if the first was right, correcting the second would move the commands that were given between them.
A command that was given for now between the two, and whose start the second boot puts in the future, starts again then. Whichever boot was wrong, it holds for its whole length, where it used to end 3 hours late. A correction forward gives it its first times back, and never later ones. Stored samples are not moved, since that would misdate them if the second boot was the wrong one.

**Tests.** `TestACutThatIsGivenBetweenTwoRebootsKeepsItsLength`, which failed before, `TestACutKeepsItsTimesIfTheSecondRebootHadTheWrongClocks`, `TestACutThatClocksEndedOutlastsASecondReboot` (`control/ledger`) and `TestALongCutComesBackThoughTheClocksWereWrongForOverADay` (`core/command`).

**Cost.** If a true outage ended a cut, and a second boot has clocks that are wrong by just enough to fall within it, the cut runs again, for at most that outage. A command that starts again holds longer by what it had already run, and its report begins at the new start.

**What is left.** The cut is off until the time is corrected. A reboot with clocks 3 hours ahead leaves the same disks and readings as an outage of 3 hours, after which the cut must not run, so no rule can serve both. `TestACutOutlastsAClockStepThatNoNodeLivesThrough` is back, as a known issue. A command that ended between the two reboots, or reached a named start then, keeps its wrong times. Clocks that boot a little behind look like a shorter outage, and so still end a cut late.
