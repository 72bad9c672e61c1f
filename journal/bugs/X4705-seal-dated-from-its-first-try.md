# X4705: a seal that was waited for lapsed too soon

**Found by** the record of clients' requests, and then shown on real processes.

**How it showed.** Answers waited 110 s for their seals after two gates lost their diaries. Repeated 25 s after their clients had them, 5 of 24 keys got a second answer.

**Cause.** A registrar dated a seal by the first request for it, even if the router had no proof then. The wait came out of the client's 2 minutes.

**Fix.** Until it is upheld, each later request dates it anew. It also keeps when it was first asked for: with only the later date, a quorum that had restarted in between refuted a seal that may have won.

**Tests.** `TestASealThatWasWaitedForLastsFromWhenItWins` and `TestASealThatIsAskedForAgainMayStillHaveWonAtFirst` (`core/attempt`).

**Cost.** A line in the diary each second while an answer waits. If its router dies before it upholds the seal, a repeat can get `answer_failed` once the text has lapsed, for as long as the wait was.
