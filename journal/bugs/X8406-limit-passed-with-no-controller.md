# With no controller, rising traffic passed a ceiling on the site

**Found by** a record of a site under faults, on real processes. All figures are from simulated accelerators.

**How it showed.** A standing limit of 90 kW was passed by up to 15. In virtual time, on 200 instances, one of 225 kW was passed by 2% when traffic doubled, and by 6% when it tripled.

**Cause.** The instances that stay open were counted for the present traffic, and a commanded ceiling's for 30% more. Each draws more as it fills.

**Fix.** Both are counted for three times the traffic. Closing more harms nobody, since a request that finds no room wakes one. Flexible work moves no more than it did.
The first form left a scheduled cut at 65%: with no controller its baseline is the last plan's, and the site had drawn less since. So the margin is dropped within ten windows of such a baseline.

**Test.** `TestALimitIsKeptWithNoControllerAsTrafficTriples` fails without the fix, and `TestALimitThatNobodySteersLeavesAScheduledCutItsBaseline` with its first form.

**Cost.** With no controller and no rise, a site draws up to a tenth under its ceiling, and its answers are packed tighter. None was late or refused.

**Left.** A rise that fills the open instances still wakes others, since power is never a reason to refuse. Shortly before a scheduled cut, a ceiling has only its old margin.
