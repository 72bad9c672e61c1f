# X3904: a router of 0.4.0 that was cut off for over 2 minutes gave second answers

**Found by** the check of the fixes to keys, on real processes.

**How it showed.** In the documented upgrade, the last old router was cut off for 135 s, and returned. 24 of 24 keys got two answers.

**Cause.** The first fix to [K1](K1-upgrade-answers-twice.md) took a silent old router for stopped, while its gates were heard.

**Fix.** Keys are refused until the last old gate has gone, whatever is heard of routers.

**Test.** `TestCallersKeysAreRefusedUntilTheLastAnswerOfAnEarlierReleaseHasLapsed` (`control/feed`).

**Cost.** The refusals also last through the restart of the other gates. No router uses those by then, so they can all restart at once.
