# A site of 0.6.0 takes no part back when a replacement proves to have been cancelled (open)

**Found by** the check of [AR9](AR9-cancelled-replacement-ends-the-call.md)'s fix, in a fleet that is being upgraded.

**How it shows.** A site that is cut off cancels a scheduled replacement. The giver starts it meanwhile, and withdraws the old call's parts. When it hears of the cancellation it puts the old call back, but a site of 0.6.0 has no part of it. That showed in 3 of 3 runs. The giver counts that part as a shortfall, and moves what it can.

**Cause.** Once a call's part has ended, 0.6.0 takes every later revision for a repeat.

**Why no fix was built.** No delivery under that call's id can run there. One under another id would be a second call to that site, which a release given there, or its report, would miss.
The giver could instead withdraw nothing from such a site until every site has been heard since the replacement's start. Any silent site would then keep the old cut in force there, in the common case, to serve this rare one. It ends with that site's upgrade.

**Test.** `TestASiteOf060TakesItsPartBackWhenAReplacementProvesCancelled`, on 0.6.0's binary, expected to fail. It requires the shortfall.
