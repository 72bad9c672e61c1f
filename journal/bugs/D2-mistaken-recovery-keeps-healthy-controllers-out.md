# A mistaken recovery on one follower kept the healthy controllers out

**Found by** the check of the fixes to the ledger, from reading. It was then shown in a test, and not on real processes.

**How it showed.** `recover --yes` was run on one stopped follower, while the others went on recording. When they next restarted, both were kept out and told to move their data aside, which would have lost those changes.

**Cause.** With no leader, the latest generation was the site's, even one that had never led.

**Fix.** Members tell each other the time of their last entry. A recovery that has yet to lead is passed over if an earlier ledger has an entry from after it.

**Test.** `TestARecoveryThatTheOthersHaveOutlivedKeepsNoneOfThemOut` in `control/ledger`.

**Cost.** It compares the site's time with the clock of the host that recovered. If that clock is behind, a true recovery may be passed over until the other controllers' data is moved aside, as the steps require anyway.
If the others record nothing after the mistake, it cannot be told from a true recovery, and it wins. It then lacks only what that follower had missed while stopped, which `recover` warns of.
