# X1004: a site's first seconds made its cuts too deep for minutes

**Found by** tracing the runs that the test of every scenario lists as too deep. All figures are from simulated accelerators.

**How it showed.** In `longer-key`, 400 kW were held at about 434 on every seed, and passed the bound of 435.

**Cause.** Not the longer answers. As traffic begins, rates and lengths are still being learned, and the forecast's errors are many times their usual size. They are remembered by their fourth power, so the noise took four minutes to forget them.
At the command it was 19 kW, for a true 10, and the margin is 4.3 times the noise.

**Fix.** For 30 s after traffic begins, errors are remembered for 4 s. They still widen the margin while they last.

**Test.** `TestASurpriseWidensTheNoiseForLongUnlessTrafficHasJustBegun`. `longer-key` has left `openBugs`. By itself the fix takes a cut of 15 kW on 500 instances, a minute after the start, from 24.8 to 22.9.

**Cost.** None, but the wide margin had hidden [another bug](C6-margin-leaves-out-the-meter.md).
