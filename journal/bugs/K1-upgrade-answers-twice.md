# K1: routers of 0.4.0 and 0.5.0 can each answer a key (open)

**Found by** the check of the upgrade.

**How it showed.** During the upgrade, each kind of router uses only the gates of its own release. A repeat that goes to the other kind runs again.

**Cause.** The two share no link protocol, and gates of 0.4.0 neither seal nor keep anything through a restart.

**Not fixed.** Nothing can change what 0.4.0 does, so the one safe rule is for 0.5.0 to refuse every caller's key until 2 minutes after the last old gate has stopped. That was not built.
It would be a certain outage of all such requests, from when the last old router stops, and `resume` and `connect` of 0.4.0 put such a key on every request. 0.4.0 itself gives second answers at any restart of a gate, so the upgrade loses nothing that it had.

**Test.** `TestNoKeyIsAnsweredThatGatesOfAnEarlierReleaseMayHaveAnswered` (`core/attempt`), expected to fail.
