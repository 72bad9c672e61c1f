# C6: a cut's margin left out the meter's error

**Found by** the test of every scenario, once [the noise no longer remembered the site's start](X1004-start-widens-the-margin.md), which had hidden it. All figures are from simulated accelerators.

**How it showed.** In `longer-key` at full size, 400 kW of 576 on offer were held at a mean of 399.9. Five seeds gave 399.9 to 406.7, for an aim of 408.

**Cause.** The estimate was on its aim, and the truth was not. One reading of the meter is out by 12 kW on that site, so the baseline less the hold is out by about 3.
The margin was 2% of the cut or the traffic's noise, and neither grows with the site's power. So a cut of under a tenth of a large site was exposed.

**Fix.** The margin for the mean is the traffic's noise and 2.5 times that error, if that is over the 2%. A slow or silent meter's own margin counts toward it.

**Test.** `TestACutsMarginCoversTheMetersNoise`, and six seeds of `longer-key`.

**Cost.** Such a cut is about 0.1% of the site's power deeper.
