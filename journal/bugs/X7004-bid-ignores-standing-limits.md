# `ebbgate offer` ignored standing limits

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** The bid was 47.8 kW with or without `limit_kw: 130`. On that trace the site fell by 21.6 kW.

**Cause.** The drills had no limits, so their baseline was one that the site may not draw.

**Fix.** Each block's baseline and firm cut are lowered by what the site's limit, or its feeds' limits, hold back, with 4% for the margin under a limit. A feed is taken to draw its machines' share of the site. The drills cannot have the limits themselves, since they divide a site by pools and not by feeds.

**Test.** `TestABidLeavesOutWhatStandingLimitsHoldBack`.

**Cost.** Overlapping feeds count twice, which bids low. If no counted machine has a limited feed's labels, `offer` now stops and says so.
