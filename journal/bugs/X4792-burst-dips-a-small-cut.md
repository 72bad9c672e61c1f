# X4792: a burst takes a small cut under 90% for a moment

All figures are from simulated accelerators.

- **Found by:** the check of 500 offers, in 2 commands: hours 8 and 23 of the production day at a fifth of its size, on seeds 108 and 110.
- **How it showed:** Each was reported as too slow, with a t90 of over 40 s. Both had arrived in time: t90 counts to the end of the last dip. Status said `short` in the dips, and was honest.

| Seed | Asked, of the offer | At 10 s | Aim | Noise, one deviation | Dip, under 0.5 s | Burst in the large pool |
|---|---|---|---|---|---|---|
| 108 | 52 of 256 kW | 64 kW | 66 kW | 4.4 kW | to 44 kW, at 42 s | Over twice the prompt tokens, for 1.5 s |
| 110 | 58 of 264 kW | 89 kW | 79 kW | 6.2 kW | to 50 kW, at 47 s | Twice the requests, for 1 s |

- **Cause:** `marginKW` aims `HoldDeviations`, 4.3, times the noise past 90% of the cut. These bursts took 5.0 and 4.6. They land on instances that are awake, and closing one acts only over seconds, so the depth that is left on offer cannot help.
  A part of the offer is thus no safer than the whole. Nothing allows for a tail that is heavier than normal here: `clumpW` counts only instances that a clump would wake, and `marginKW` does not use it.
- **Open:** No fix was tried. The margin could allow for the largest burst of prompt work lately seen. About 3 kW more would have held both, but small cuts already run too deep ([X1004](X1004-small-cut-overshoots.md)), and a number must not be fitted to two seeds.
- **Test:** `TestASmallPartOfTheOfferIsFirmThroughABurst` is expected to fail. It asks for a quarter of the offer on 200 instances, where 1 of 40 runs of `production` and `day/terse-peak` dipped.

## Since the room for long prompts

A quarter of the offer was asked on 240 seeds from 41000, on 200 instances. All were firm. The mean command of 5.9 kW was held at 18.8, and the worst dip left 3.7 kW to spare, where the median left 8.5.
So a wider margin has nothing to gain at this size, and none was built. The two misses above were on 1,000 instances, which were not run again. One more deviation would have held both, and would deepen each small cut there by 4 to 6 kW.
