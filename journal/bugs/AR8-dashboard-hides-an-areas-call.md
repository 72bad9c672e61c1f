# AR8: the dashboard said that a cut had ended while another site went on cutting

**Found by** the check of 0.6.0's dashboard.

**How it showed.** The header's Release ended only this site's part, and the call then vanished from the page. Receipts stayed false. A call could not be replaced, and its form warned neither of a wrong unit nor of a call in force. Time left ignored a scheduled replacement. A feed's standing limit was said to bind during a lower ceiling's release. The Sites card was unreadable on a phone.

**Cause.** The page listed the site's and the feeds' commands, and knew of a call only through an open part. The planner gave `binds` to the lowest limit in force, whatever held the feed back.

**Fix.** The page gets the open calls, whatever has become of this site's part. The header, receipts and form use them, and a release names its command in full. A limit does not bind while a lower ceiling keeps the feed well under it.

**Tests.** `TestTheDashboardFollowsACallAtEverySite` (`e2e`, in Chromium) and `TestAFeedsStandingLimitDoesNotBindWhileALowerCeilingIsReleased` (`core/planner`).
`TestTheDashboardShowsWhatReplacingAPartDoesToTheCall`, `TestTheDashboardWarnsOfNoPartAtASiteThatNeverHadOne` and `TestTheDashboardShowsAndReleasesAFeedsCeiling` run in Chromium too. Each was seen to fail on 0.6.0's binary, the second before it reaches its check of the warning.

**What is left.** No site can list a call that only its lost giver has, since no message about it has left that giver. The headline and the Sites card say that such a call may exist, which `TestTheDashboardSaysThatALostGiverMayHaveACall` checks. A report at another site names the giver and not its operator, since keys' names do not leave a site.
