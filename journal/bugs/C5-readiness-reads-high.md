# `readiness_kw` reads high (open)

**Found by** `ebbgate lab check`, which also plays a site that keeps nothing ready. All figures are from simulated accelerators.

**How it shows.** At a tenth of Larkspur status gives 106 kW for 96 on plain chat, and 75 for 53 on the production mix. A settlement then tells the grid of more padding than there was, which is against the operator.

**Cause.** Status counts the fewest instances that keep the latency allowances at the paces that the site has now. On the production mix that is 54 to 63 large ones.
The site that really keeps nothing ready finds that it needs 62 to 77, and has three or four more draining. The first is about three quarters of the error.

**Not fixed.** That need is found by loops that follow the paces of answers on such a site, and a ready site has no such answers. A fixed discount would be 10% for one traffic and 30% for another, and too large a one would hide padding from the grid.

The loop that matters is the Heavy lane's trim. On the production mix it settles at its top, 1.10, on the ready site, and at its bottom, 0.75, on the other. Nothing that the ready site measures says where between those it would be.

**Test.** `TestReadinessIsGivenRightly` is expected to fail. That the figure is not too low is asserted as usual.
