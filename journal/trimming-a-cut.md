# Trimming a cut with the work that is sent away

Figures are from virtual time on simulated accelerators. The site is one of the fleet's at a twentieth of the size, and holds a cut of 87.5 kW.

## The problem

A four-hour hold had 474 and 779 seconds outside its band on two seeds, and one dipped under 90%. The band is 7.8 kW either way, which is six large instances.
An [earlier entry](sending-work-away.md) concluded that the noise was wider than the band, and too short to steer against. That was true only of the lever that we were steering with.

A run takes 40 minutes. With one receiver that has almost no traffic of its own, 800 s of hold take 40 CPU-seconds and have the same deviation.

## Where the noise comes from

A second's mean had a deviation of 2.3 kW. Its correlation was 0.63 after a second, 0.31 after two and 0.15 after three. The planner's estimate was only 0.6 kW from the truth, so the noise was seen, and not acted on.

- **Prompts.** An instance draws 1 kW more while it reads one, and about six do so at any time. The forecast expects the mean at once, so it waited out lulls of four seconds.
- **Keepers.** About 8 of 14 are busy, and four or five can wake within a second.
- **Closing is slow.** In a burst the plan closed ten instances, of which one or two had emptied three seconds later.
- **The margin.** The forecast put the noise at 3.05 kW, so the aim was 4.4 kW too deep. Every second outside the band was on that side.

A report, a plan and the accelerators' lag take about 0.5 s, and the noise forgets itself in about 1.5 s. An ideal lever that acts both ways after that delay would leave under half of the deviation, or 1.0 kW. With the estimate's own error that is 1.2.

## Options

Each is one run of 800 to 1,250 s on the same seed. The switches are in the commit "Try four ways to steer against a cut's present miss", which computes the changes of share but does not yet pass them to routers.

| Option | Deviation, kW | Range of seconds, from the cut |
|---|---|---|
| As it was | 2.39 | -6.3 to +13.0 |
| Pack against 60% of the present excess of prefill | 2.34 | -9.0 to +10.5 |
| Wake instances at once whenever power is under the target | 2.05 | -5.5 to +10.2 |
| Send away all that may leave, so that fewer prompts stay | 3.34 | -5.6 to +18.0 |
| The same, with long contexts too | 3.17 | -5.6 to +17.3 |
| Send more away while power is over the target | 1.88 | -1.6 to +13.1 |
| **The same, and less while it is under** | 1.18 | -0.5 to +7.5 |
| Both ways, and also wake at once | 1.37 | -1.4 to +7.7 |

We had expected most from sending everything away. It was the worst: an instance that is opened then waits longer for a request, so the site loses its one fast lever.

The trim moves only prompts that are read in about half a second and continue no conversation. Including those of up to 2 s changed nothing (1.17 for 1.14).
We first also left out any request that a directory is told of. Beside agents that is nearly all of them.

| Gain, on a second seed | Deviation |
|---|---|
| **1.5** | 1.24 |
| 1, with half of the accelerators' lag taken out | 1.34 |
| 1.5, likewise, and at most 0.25 brought home | 1.41 |
| 2.5, likewise | 1.47 |

## The tails

With the deviation at its bound, the hold still failed on single moments. These are on the second seed.

| Symptom | Cause | Change |
|---|---|---|
| Beside real receivers the deviation was 1.46, with a dip of 8.9 kW | Receivers share their spare room among all peers. The site held leases for 0.75 and used 0.65, so it could hardly trim upward | It asks for 0.3 more than it uses |
| Seconds 9.5 kW too deep, just after a burst | The noise was measured over 30 s, so one burst moved the aim by 6 kW | The memory grows to 300 s. With the line above, 1.27 and a dip of 7.4 |
| The four worst dips that were left | In each, three to seven long conversations began within a few seconds. Each draws 2.3 kW for 5 s | While power is 1.5 deviations over the target, anything with no cache here leaves. Beside an idle receiver, the same hour's dip was 5.5 |

A conversation that begins elsewhere in this way is read again when its second turn runs at home.

Our first version lowered the margin for the trim but not for packing. The two then aimed 2 kW apart, and the deviation was 1.6.

## Results

These are `ebbgate lab check fleet/long-hold --scale 0.05 --skip-backlog`, with tracing compiled in, on the change "Start long prompts elsewhere while a cut is well over its target" as it stood before the bound on each peer's work.
We had seen five minutes of seed 21's hold before that change, and nothing of seed 22.

| Seed | Mean over the cut | Deviation | Range of seconds, of ±7.8 | Least sample, of -8.75 | Seconds outside | Rebound, of 3% |
|---|---|---|---|---|---|---|
| 21 | 1.7 | 1.22 | -7.2 to +6.0 | -7.8 | 0 | 2.5% |
| 22 | 2.3 | 1.24 | -4.4 to +7.3 | -6.3 | 0 | 2.9% |

Both were firm and steady, but each came within 0.7 kW of an edge. Some other seeds will have a second outside. In seed 21's worst moment, seven long prompts began within 2 s, and five of them could not leave.

Both runs were also reported as `over_lease`, minutes after their traffic had ended. Virtual time recorded no statuses after that, so the scorer saw no grants while the backlog drained.
A short run showed the same, and is clean now that they are recorded. The four hours were not run again. Twenty minutes of seed 22 with the later bound had a deviation of 1.28, and no second outside.

## What it does not do

- A site with no peers, or a cut that packing alone can hold, has no trim. Known issue X1004 stands for those. Work that can wait could be trimmed in the same way, but only if some of it ran while other work left.
- A cut that sends only a little away can bring only that little home, and one that sends everything has no more to send.
- The baseline is out by about 0.5 kW from seed to seed, which moves the whole hold.
