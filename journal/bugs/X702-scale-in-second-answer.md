# X702: scaling down gave keys a second answer

**Found by** the check of the fixes to keys.

**How it showed.** 14 of 16 gates were stopped together. In 4 of 6 rounds, about 20 of 150 keys then got other text.

**Cause.** A key looked only nine ranks down for an heir, and all nine could be stopping.

**Fix.** If none of those takes it, up to 64 others are tried, first those that the plan has at work. A census finds it there. The fixes of X701 and X703 help too.

**Tests.** `TestAnswersOutliveTheLossOfAllGatesButOne` (`serve/router`).

**Cost.** More messages when a whole site stops.
