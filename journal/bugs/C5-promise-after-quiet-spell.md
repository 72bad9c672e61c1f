# The cut promised for 30 s was wrong after a quiet spell

**Found by** the random fault schedules. All figures are from simulated accelerators.

**How it showed.** With traffic 5 to 25 s old, `deliverable_kw` was up to 6 kW high or 16 low, on a site of 265 kW.

**Cause.** The fall after the deadline rests on the longest answers, and none has ended yet. Where the forecast's variance was small it was high, and where that was large it was low.

**Fix, in part.** The promise leaves out a tenth of the fall that is forecast after the deadline. On 91 idle starts that were short at 10 s:

| Share left out | Over 10% high | Over 10% low | Most too high |
|---|---|---|---|
| 0 | 10 | 23 | 6.4 kW |
| 0.05 | 7 | 24 | 4.6 |
| 0.1, which is kept | 3 | 33 | 2.6 |
| 0.2 | 0 | 60 | 2.6 |

On 500 other schedules, from seed 930001, high promises went from 4 to 1 and low ones from 13 to 20.

In a run that was traced (2000121) the forecast rose from 16 to 26 kW within 3 s, about when the first of the longest answers could end. Until then nothing shows that they will end at all.
On a tenth of Larkspur, 15 s after a quiet spell, the promise was right on three seeds, but the cut at 10 s, which is near zero there, is out by 0.4 to 0.6 kW.

**Test.** `TestThePromiseIsRightJustAfterAQuietSpell` is expected to fail. Most such cuts are near zero, where 10% is less than one instance.

**Cost.** More promises are too low.
