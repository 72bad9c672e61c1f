# `release` ended a command that the operator did not mean

**Found by** the operator's check and the commands check.

**How it showed.** With no id, it cancelled a scheduled cut that was shedding ahead, and left the one in force. Repeated after exit 4, as its message said, it ended a second command.

**Cause.** It took whichever command bound at that moment, and its message did not say which.

**Fix.** With no id it acts only if exactly one command is active and past its start. Otherwise it lists them. After an unknown outcome it prints the command line with the id.

**Test.** `TestReleaseWithNoIDNeverGuesses` in `cli`.

**Cost.** With several commands in force, a script must name one. During a release ramp, `release` with no id now exits 1.
