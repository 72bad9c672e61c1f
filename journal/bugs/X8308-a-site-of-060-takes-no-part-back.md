# A site of 0.6.0 takes no part back when a replacement proves to have been cancelled (open)

**Found by** the check of [AR9](AR9-cancelled-replacement-ends-the-call.md)'s fix, in a fleet that is being upgraded.

**How it shows.** A site that is cut off cancels a scheduled replacement. The giver starts it meanwhile, and withdraws the old call's parts. When it hears of the cancellation it puts the old call back, but a site of 0.6.0 has no part of it. That showed in 3 of 3 runs. The giver counts that part as a shortfall, and moves what it can.

**Cause.** Once a call's part has ended, 0.6.0 takes every later revision for a repeat.

**Tried, and undone.** No site withdrew the old part from one of 0.6.0 until every other had been heard since the replacement's start. The code and its test are in the commit "Try holding a withdrawal back from a site of 0.6.0".
These ran once each on real processes, with a cut of 4 kW, a replacement of 1 kW, and one site cut off.

| Case | Without it | With it |
|---|---|---|
| The replacement is cancelled there | The part is not taken back | Right |
| The same, but that is heard only after the replacement has run out | The part is not taken back | The same |
| Nothing is cancelled | Right | The site of 0.6.0 goes on cutting 2 kW, where 0.5 is asked |
| The same, and the replacement is released at that site, out of the giver's reach | Right | **The release succeeds, and the site goes on cutting** |

The last row is [AR1](AR1-released-call-goes-on-cutting.md) again, and the third needs only a dead site. Both are worse than a shortfall that is reported.
The giver cannot tell the first row from the third until the silent site is back, and 0.6.0 ends only the part that a release names. So easing the old part to almost nothing would still leave a command in force after that release.
A part under another id would be a second call to that site, which a release given there, or its report, would miss. Neither of those was built. The bug ends with that site's upgrade.

**Test.** `TestASiteOf060TakesItsPartBackWhenAReplacementProvesCancelled`, on 0.6.0's binary, expected to fail. It requires the shortfall.
