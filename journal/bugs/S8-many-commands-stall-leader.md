# Hundreds of commands in force stalled the leader

**Found by** the check of commands and the ledger.

**How it showed.** With 450 cuts in force, status was silent for 9 to 15 s.

**Cause.** The schedule that nodes follow without a leader had a dozen stages for each command. Each stage searched all commands once for each that was running.

**Fix.** The running commands are looked up in one pass. Beyond the first 16 to end, commands that only hold a level are merged into the deepest of them, until the last has ended.
Ramps and releases cannot be merged, so in a crowd only those that bind get stages.

Giving stages only to the commands that bind was first tried alone, and for any number. It left 912 stages and 234 ms when each deeper cut ended sooner.
It also took a stage out of the middle of a release after two cuts, and power there was 15.7 kW off its line, where a test allows 15. So a few commands keep every stage.

**Tests.** `TestHundredsOfCommandsMakeAShortScheduleThatKeepsThemAll`, `TestHundredsOfRampsMakeAShortSchedule`. On real processes the longest silence was 0.1 s.

**Cost.** If no controller is up through the ends of more than 16 commands in force, the site cuts deeper than the rest ask.
