# A guessed baseline undid the gates' cut

**Found by** the check of commands and the ledger. All figures are from simulated accelerators.

**How it showed.** Gates started a cut of 5 kW while every controller was down. The controllers came back with no memory, 6 s before the gates could reach them. The baseline was 84.8 kW for a true 71.4, and status said `holding` at 13.2 kW for a true 1.8.

**Cause.** An instance that has never reported is taken as busy, which is the safe guess for present power and the unsafe one for a baseline. Once the leader had started the command, it ignored the start that gates told of.

**Fix.** Seconds in which most machines had yet to report are marked as guesses. A baseline leaves out those that no meter reading confirms, and there is none until the fleet has been heard.
If most machines stay away for 10 s after the first has come they are taken to be dead, since a site that has lost half of its machines must still be able to cut.
A start that is over 2 s earlier than the recorded one replaces it, with its baseline. Gates tell the site's own baseline and not a given one, so a dispute survives too.

Leaving the guesses out was not enough: the next baseline was still 16% high, because the estimates of power and cooling lagged behind the guess. They now start again when the fleet is first heard.

**Tests.** `TestALeaderWithNoMemoryGuessesNoBaseline`, `TestTheGatesStartOutranksALaterOneThatIsRecorded`, `TestASiteWhoseMachinesAreMostlyDeadStillGetsABaseline`. On real processes the baseline was 72.2 kW for a true 71.7.

**Cost.** After a start with no memory and most machines dead, a command waits up to 10 s. The cache of the planner's memory has a new format, so it is dropped once.
A command that has completed or been released keeps what it had.

**A command that kept the wrong baseline** meanwhile cut 1,000 kW too deep in `TestACorrectedBaselineReachesTheCommandThatKeptIt`. The correction now reaches it, even if it has replaced the command that is corrected.
