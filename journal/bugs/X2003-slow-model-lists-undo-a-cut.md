# X2003 (open): when every engine's `/v1/models` is slow, a cut falls short and status is too low

**Found by** the check of the last fixes to meters and answers. All figures are from simulated accelerators.

**How it shows.** 20 s into a cut of 5 kW, every engine's list begins to take 1.1 s. The cut then holds 3 kW. Status rightly says `short`, but `delivered_kw` is on average 4.9 kW too low, and it blames the meter and the sensors.
It shows at 0.9 s too. At 0.5 s status is right, though the cut runs at 10 kW.

**Cause.** Not traced. A gate [reads the list](R2-swapped-engine-served-as-large.md) after a run is committed, so the wait is probably counted as work on the accelerator.

**Not tried.** Starting a run's prefill in the account only once the list has come. No test shows the bug yet.
