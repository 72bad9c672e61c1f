# Resting machines

All figures are from simulated accelerators in virtual time, and the machines' times and power are assumed. kW are scaled to full size. [The physics](switching-machines-off.md) came first, and [the manual](../docs/resting.md) has the rules.

## The problem

A site that admitted nothing could shed only 42%, since the rest is idle hosts. A prototype that switched emptied machines off took a southern site's cut at five minutes from 2,680 kW to 4,140.
But it kept its state in one leader's memory, its gates went on reporting while off, and its management controllers answered at once and never lied. A machine takes ten minutes to return, so each of those shortcuts hid a way to refuse requests for that long, or to switch off an answer.

## Results

Nobody was late or refused in any row, and every first step was firm. Sites steer to what is asked, so these are not their limits. The whole fleet is `fleet_trace.py --no-flex --rest` at a fifth of the size, and its figures are the sums of the three southern sites.

| Run | Seed | Goal from 5 minutes | Mean | Least 10 s |
|---|---|---|---|---|
| The whole fleet, ready | 1, before the fixes for large sites | 12,000 | 12,168 | 12,130 |
| The same | 2 | 12,000 | 12,175 | 12,146 |
| Saving | 1 | 8,400 | 8,522 | 8,486 |
| Saving, with `host_factor: 0.66` | 1, before the fixes for large sites | 8,400 | 8,514 | 8,483 |
| One called site and three receivers, ready | 3 and 4 | 4,000 | 4,060 and 4,055 | 4,044 |
| The same, with `host_factor: 0.66` | 1 | 4,000 | 4,061 | 4,052 |
| The same, saving | 2 | 2,800 | 2,841 | 2,831 |
| Larkspur alone, at **full size** | 1 | 4,000 | 4,054 | |

On seeds 2 and 3, one ready site's long turns lost over 10 points of hits. [The release's runs](figures-of-0.8.md#the-fleet-with-rest) add [the fleet at full size](#the-fleet-at-full-size), and seven at a fifth.
**Five seeds of each kind on one build, and the saving fleet at full size, have not been run.**

These are older, of `5f5e26de` or later, at a tenth of the size:

| Run | Goal | Result |
|---|---|---|
| Agents with a shared tier, seeds 1 and 2 | 2,600 | A mean of 2,640 on both, and a least 10 s of 2,600 and 2,580. Long turns lost 2 and 4 points of hits |
| Agents with no tier, seed 1 | None | 900, with 7 machines of 100 off |

**A fault in a rest costs more.** A ready site that was cut off from all its peers, five minutes into its deepest step, refused 1,001 requests and had 295 late. With no rests it refused 340 and had 203 late. The prototype's ratio was 1.8.
Of 15 runs of one site with 25 random faults each, one broke a promise: it refused 26 requests and had 12 late, while a router and a tenth of the machines were cut off.

### The release

These are of Larkspur alone, against the same traffic with no command. Nobody was late or refused. The goal is at most 1% over. This table and the next are from just before [the fixes for large sites](mending-rest.md#at-full-size-nothing-rested).

| Site and hold | Size | Wakes that failed | Most over the uncut power, in 10 s and 60 s means |
|---|---|---|---|
| Ready, 4,000 kW for four hours | 0.05 | 7 of 32 | Always under |
| Saving, 2,300 kW for four hours | 0.05 | 9 of 32 | Always under |
| Ready, for 15 minutes | 0.1 | None | 0.6% and 0.2% |
| Saving, for 15 minutes, three seeds | 0.1 | None | 0.96% and 0.5% |
| The same | 0.1 | 10 to 17 of 64 | Always under |

A machine draws more while it boots than when idle, so the last few stay off until the others are back. Boots may add 0.25% to the site's power.
With 0.5%, at a twentieth of the size, a saving site was 1.6% and 0.6% over, and earlier 3.4% and 2.7%. At that size one large instance is half a percent, and two runs differ by that much by chance. Stuck machines draw less, and hide it.

### A flexible connection's terms

Each row is of seeds 1 to 5, at a twentieth or a tenth of the size.

| Run | Result |
|---|---|
| Six ceilings, from 45% to 93% of the uncut power, with rests; and `limits/day-ahead` | All 60 met at their start. No 10 s mean was over |
| Each depth on offer, called alone, at a ready site and a saving one | Delivered from its time. The least 10 s mean was 99.3%, and every mean over 100%. A saving site offers next to nothing at 10 s |
| A ramp of 4 kW a second after a rest; `limits/ramp`; and a surge by half | Kept in all 15 |
| `idle_clock: low`, on three workloads | No answer moved, of 1.1 million. One run of 1,749 conversations' turns refused 7, and 6 with the clock high |

Nobody else was late or refused. On some seeds a saving site's status was over 10% low at 10 s, as it is with no rests.

## Where the time goes

Larkspur at full size is asked for 4,000 kW with no notice, and released after 400 s. 586 machines rest. Times are seconds from the call, or from the release, as the leader saw them.

| Phase | Half | 90% | Last | Mean time in it | Spent on |
|---|---|---|---|---|---|
| Closed | 30 | 31 | 88 | 30 | Waiting for the cut's hold |
| Empty, and recorded | 35 | 36 | 93 | 5 | Waiting, lest a moment's need rest one. None still had an answer |
| Ordered off | 51 | 66 | 96 | 10 | 1 s to confirm, and the rest waiting for its stage |
| Read as off | 114 | 129 | 159 | 63 | Shutting down for 60 s |
| Ordered on | 83 | 150 | 167 | 84 | Waiting for its turn, at a fifth of the machines a minute |
| Serving | 686 | 798 | 874 | 609 | Booting and loading. 15 never returned |

**The cut was whole after 138 s, and the limit is about 70:** 10 s for enough machines to empty, and 60 to shut down. So it is within twice the limit. Up to the 90%, machines spent 58% of the time shutting down and the rest waiting for the leader. The last were last because the leader chose them later, as its forecast moved.
Each wait keeps status honest, as [below](#proving-the-fall): the 30 s protect the figure that is promised for the hold, and the stages let the meter catch up.

**All were back after 874 s, and the limit is about 850:** at most a quarter may begin in a minute, and the slowest boot takes 720 s. The last were slow boots that began late.

In the fleet at a fifth of the size, half were off 130 to 145 s after the call, and the last after 145 to 160 s. Its deepest step is given only after 60 s.

### The fleet at full size

This is the ready fleet at `4744ae13`, on seed 801. It kept every promise to 50.2 million requests, and held **12,173 kW from 5 minutes**, with 12,155 in the least 10 s. Its 1,109 resting machines were 37% of the three sites'.

| Seconds from the call | Half | 90% | All |
|---|---|---|---|
| Each site's first step of 1,860 kW | 3.9 to 4.1 | 7.6 to 8.2 | 9.3 to 9.9 |
| The large instances that it closed were empty | 4.6 to 4.8 | 8.2 to 8.5 | 10.9 to 11.8, for answers of about 700 tokens that had just begun |
| The area's 12,000 kW, which is asked for at 60 s | 31 | 143 | 199 |

The last step took 139 s from its command, against the same limit of about 70. The cut was 7,872 kW at 120 s and 11,712 at 150, so nearly all of the wait is for one wave of shutdowns. The last 300 kW took 50 s more, which I did not trace.
44,214 requests, all at the called sites, completed at a second router, where none did at a fifth. They were probably jobs whose key had filled its room to wait at the first router, since a drill has 40 routers at either size. The run kept no history that could show it.

The drill took 74 minutes, 21,200 CPU-seconds and 31 GB, on a 32-core AMD EPYC with a load of 20 to 40. Those cores, shared perfectly, would need 11 minutes. It used 4.8, since a site has one thread and the largest have a fifth of the work each.

| Seconds, from profiles of a minute each | Before the call | In the cut | After the last arrival |
|---|---|---|---|
| By the clock | 1,440 | 2,580 | 300 |
| Routers, with peers' requests | 1,536 | 3,232 | 87 |
| Gates: proposals and commits | 808 | 1,021 | 54 |
| Gates' ticks and notices | 564 | 744 | 74 |
| Engines | 828 | 1,021 | 53 |
| Reports | 626 | 841 | 248 |
| Plans and leases | 557 | 606 | 249 |
| The scorer, keeping in step and the rest | 595 | 859 | 46 |
| Collection | 1,168 | 4,305 | 295 |

Collection took a third of the cut's CPU because 22.5 GB was live, under a `GOMEMLIMIT` of 26 GiB and later 30. With no limit it would want about 45 GB. The table leaves out the first two minutes, most of which went to counting the traces.

## What makes it safe

| Danger | Chosen | Rejected, on paper |
|---|---|---|
| Two leaders decide at once, or a change arrives late | Each change names the revision that it was decided on, and does nothing to any other | An entry for each machine. A campus would write thousands |
| A successor forgets a machine | The hook's orders are a function of the ledger's record, sent whole each second | Verbs for each machine. They need their own retries, and a log of what was sent |
| An order to stop acts after the leader has changed its mind | An order must be begun within 120 s. The machine gets no work for 300 s from it, or 600 s if it was never seen off | Waiting for the hook to confirm a cancellation. A lying hook then breaks it, and a dead one bars the machine for ever |
| A stand-in with an old record opens the machine | The gate latches, and ignores plans from older records | Putting rests in the plan's digest. A volunteer with a newer record could then not stand in |
| A stale confirmation | The gate confirms with the record's revision, and only while its plan is fresh | |
| A leader that cannot see the traffic keeps machines off | It renews no rest, so they wake within four minutes | |

No decision of safety reads the hook. Readings only say when a fall should have come, and when a wake has been given up.

`TestNoFaultSwitchesOffAMachineInUseOrPastTheReserveOrLeavesOneForgotten` plays the record, the steward, the latch and the hook's sequencer a second at a time. Leaders die and linger, stand-ins have old records, messages are lost or 20 s late, and management controllers lie and sit on a press for 150 s.
It passed on 1,000 seeds, and `-seeds` plays more. To see whether it bites, I removed one guard at a time:

| Guard removed | Seeds that fail, of 40 |
|---|---|
| The gate's confirmation | 40 |
| The wait after an order to stop, cut to a tenth | 24 |
| Ordering a machine on afresh | 14 |
| The latch's test of the revision | 2 |
| The change's revision; the refusal of a late renewal; the second look at the reserve | 0 each. Each has a test of its own |

Its first run found a forgotten machine on about a third of the seeds. A controller said "on" of a machine that was off, the hook believed it and ended its watch, and nobody pressed again. The leader now gives such a machine a new order once it counts as stuck.

**The latch first had no timer** (`ecb53b14`). With every controller down, a woken gate got the last plan from a router, latched, and never served. The model missed it, because it has no gossip; a virtual drill and a test on real processes both found it.

**What is not covered.** A gate that restarts between its confirmation and its shutdown has lost its latch. If it then gets no plan, and a router's is out of date too, it may take work that the graceful shutdown must drain. A recovery of the ledger in that minute or two can do the same, and so can a hook that acts over ten minutes late.

## Proving the fall

The prototype told the estimator what each machine saved. The product may count only what a meter shows.

| Option | Result |
|---|---|
| Take a machine for idle, with leeway down to nothing, as for a silent one (`ecb53b14`) | Right on quiet sites. With agents the estimate followed all of the meter's noise, and each low miss leaked into the floor: 6 kW of a 140 kW cut went uncounted after 15 minutes. A fall in other load could pass for a rest |
| That, and then move the shown fall into the work | Not built. One machine's 3 kW is lost in 10 kW of noise, and the clamp would keep too little |
| That, but move the expected fall, and put the difference in the floor | **Chosen.** The estimate does not change at the move, and readings then correct the floor either way |

The move must also edit the last few seconds of history. Without that, a reading that was two seconds late counted a stage's fall twice, and status gave 62 kW for 56.

Orders to stop first went out at a sixtieth of the machines a second (`c7eaf5a1`), to avoid one large step. Status lags the meter by about four seconds, so it was then over 10% low for the whole slope. Stages of a quarter, 15 s apart, let it catch up between them.
Rests also began 10 s into a cut. On agents that broke the promise for 30 s, by 113 kW against 93 to 99, so they now wait for the hold.

## The reserve

The shares are the design's: 1.1 times the site's own work, 20% and a rack, and 70% for `always`. What had to be chosen was the need that they multiply.

| Choice | Why |
|---|---|
| Wake by a 30 s mean, and rest only down to a peak | A need wanders by a tenth or more at this size, and each wake costs a cut its machine's power |
| In a cut that peak is of 5 minutes | With 10, a drill's cold start was still in it. A saving site then held 2,440 kW at five minutes, and not 2,860 |
| With `always` it is of 20 minutes, and 5% more | [See below](#what-stands-in-the-way) |
| The offer uses the reserve of the deepest cut | With that of the present traffic, a site offered 3,100 kW and delivered 4,080 |
| A machine wakes under a limit only if no answer is degraded for it | By order of harm alone, a ceiling that rose woke 20 machines and moved 97% of flexible work to pay for them |

### A wrong guess about agents

With a shared tier, resting half the machines doubled the pool's need within five minutes, and the cut fell from 2,400 kW to 1,500. I took that for the tier's shrinking. Copying blocks off the machines changed nothing.
Nor did charging for a context's second copy, at three prices (`0a2f3c7f`). So I kept 70% of the machines for the tier, which held 2,000 kW, and lowered the offer to match (`5ac0c260`).

The cause was a bug. A conversation's directory is at a gate that is chosen by hash, and routers passed over only gates that were down. A resting gate is never down, so nearly half of all conversations had lost their homes. Keys' counts went the same way.
With resting gates out of that ranking, the same run held 2,640 kW, and the need rose from 59 instances to 62 with 45 machines of 100 off, and to 66 with 55. The tier's floor is now a half, which is about as far as this one mix has been tried.

A directory's entries are still lost with its gate, once.

With no tier, the floor was first the tied turns' share of the work (`5f5e26de`). But a turn whose context is gone is tied no longer, so each rest made room for the next. With 46 machines off the cut was 2,130 kW, and long turns lost 19 points of hits and took 1.6 times as long.
The floor is now a quarter more than that share, and cannot fall in a cut. They then lost 4 points, and took 1.2 times as long.

## What stands in the way

**The day's goal of 2,450 kW is out of reach on Larkspur's machines, with this reserve.** Over the whole day at a twentieth of the size, `always` draws **3,926 kW**, where it drew 4,047 and 0.7.0 draws 4,727. Nobody was late or refused, of 8.8 million.
Each machine has one large instance and four small ones, so every large instance that stays awake keeps eight accelerators and a whole host on. That is 77 kW at full size for each machine of these 50. The steps are arithmetic on that run's record:

| Mean over the day | Machines of 50 | kW |
|---|---|---|
| The work's own power, and every machine off | 0 | 963 |
| The large pool's need | 16.1 | 2,205 |
| 1.7 times that | 27.4 | 3,079 |
| 1.7 times its peak of ten minutes | 31.2 | 3,367 |
| And a rack. **This is the reserve** | 33.2 | 3,521 |
| Machines that have yet to rest after a peak | 35.5 | 3,696 |
| 0.8 that are waking, and 2.4 that are stuck. Four of 117 wakes failed | | 3,926 |

The prototype's 2,313 kW does not contradict this. It had the same rule for the reserve, and differed in three ways:

| Difference | Measured here |
|---|---|
| Its machines had two large instances, or eight small ones | At a tenth of the size, over the first 4.5 hours, **2,411 kW** against 3,213 |
| It ran at a tenth of the size. A need includes room for prompts that come together, which grows only as the root of the traffic | Over the first 8.75 hours, 3,513 kW against 3,903. At 03:00 the work fills 213 instances in 1,000, and the need is 298 at a twentieth and 259 at three tenths |
| No wake failed, and the day was in six parts | Stuck machines cost 159 kW |

Those first hours draw about a tenth less than the whole day, so on the prototype's machines this code would draw about 2,650 kW.
Size alone cannot close the gap on Larkspur's: at 03:00, 1.7 times the need at three tenths is already 2,660 kW, with no peak and no rack.

Only the last two steps of the first table are ours. Machines woke in the roster's order, which filled some racks and so raised the reserve; they now rest and wake evenly. The rest is a trade, here replayed on the day's recorded need:

| Rest down to | kW | Wakes a machine | Time under 1.7 times the peak, while wakes are on their way |
|---|---|---|---|
| The peak of 10 minutes | 3,707 | 5.5 | 26% |
| **5% over that of 20** | 3,745 | 2.4 | 11% |
| 2% over that of 45, as before | 3,857 | 1.6 | 7% |
| That of 20, with no rack. Rejected, since the reserve may not shrink | 3,556 | 3.3 | 34% |

What would close much of the gap is to count on flexible work moving to the small pool in a burst, since most of the awake small instances are idle. That degrades answers with no command, so it needs an operator's leave.

**A lost fleet brings its contexts home uncached.** The reserve counts the work, and not the reading of all its contexts at once, for which a site with every machine on uses its idle instances.

**A stuck machine is left to the operator.** To switch it off and on again would save its power, but its gate cannot confirm anything, and it may be serving an island.
