# Resting machines

All figures are from simulated accelerators in virtual time, and the machines' times and power are assumed. kW are scaled to full size. [The physics](switching-machines-off.md) came first, and [the manual](../docs/resting.md) has the rules.

## The problem

A site that admitted nothing could shed only 42%, since the rest is idle hosts. A prototype that switched emptied machines off took a southern site's cut at five minutes from 2,680 kW to 4,140.
But it kept its state in one leader's memory, its gates went on reporting while off, and its management controllers answered at once and never lied. A machine takes ten minutes to return, so each of those shortcuts hid a way to refuse requests for that long, or to switch off an answer.

## Results

Nobody was late or refused in any row. Fleets are one called southern site and three receivers, at a twentieth of the size, with no flexible work. Sites steer to what is asked, so "enough for" is not their limit. The day is of the code just after `ab08472e`, and the rest of `5f5e26de` or later.

| Run | Goal at 5 minutes | Result |
|---|---|---|
| Ready site, seeds 2 and 3 | 4,000, after 1,860 and 2,300 | All three steps met. Enough for 4,060 on both |
| Saving site, the same | 2,800, after 700 and 1,100 | All met. Enough for 2,840 and 2,860 |
| Ready, with `host_factor: 0.66`, seed 2 | The same | All met. Enough for 4,060 |
| Saving, likewise | The same | **The last step missed,** at a mean of 2,798 |
| Agents with a shared tier, at a tenth of the size, seeds 1 and 2 | 2,600 | A mean of 2,640 on both, and a least 10 s of 2,600 and 2,580. Long turns lost 2 and 4 points of hits |
| Agents with no tier, seed 1 | None | 900, with 7 machines of 100 off |
| Larkspur's whole day with `always`, at a twentieth | A mean of 2,450 | **4,047,** against 4,727 with no rest. Each machine rested 2.1 times, and 5 of 50 ended stuck |

On seed 3 the long turns that stayed at the called site lost 11 and 19 points of hits, and on seed 2 from 1 to 8.

**A fault in a rest costs more.** A ready site that was cut off from all its peers, five minutes into its deepest step, refused 1,001 requests and had 295 late. With no rests it refused 340 and had 203 late. The prototype's ratio was 1.8.
Of 15 runs of one site with 25 random faults each, one broke a promise: it refused 26 requests and had 12 late, while a router and a tenth of the machines were cut off.

### The release

These are of Larkspur alone at a twentieth of the size, against the same traffic with no command. Nobody was late or refused. The goal is at most 1% over.

| Site and hold | Wakes that failed | Most over the uncut power, in 10 s and 60 s means |
|---|---|---|
| Ready, 4,000 kW for four hours | 12 of 34, at a set rate of a fifth | Always under |
| Saving, 2,300 kW for four hours | 12 of 35 | Always under |
| Saving, for 15 minutes, seed 1 | None | **2.4% and 1.0%** |
| The same, seed 2 | None | **3.4% and 2.7%** |

A machine draws more while it boots than when idle, so the last few stay off until the others are back. That keeps the boots themselves within the goal.
The misses come ten minutes later, for about a minute, as the first machines return: on seed 2 the large pool then opens 21 instances where it had 17. I suspect that its latency loop winds up while the pool has no instance to spare. Stuck machines draw less, and hide it.

The saving site's hold was 12% too deep (RS1). Rests are sized to meet the cut within 150 s, with no credit for their cooling, and a saving site has too few instances awake to draw the difference.
Crediting half of the cooling should remove most of that, but it would spend the fleets' margin at five minutes, which is only 1 to 2%. It has not been tried.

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
| With `always` it is of 45 minutes | With 10, four machines of 50 were stuck within six hours, against one with 45. It kept 9% more machines awake, for 2% more power |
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

**The day's goal is out of reach on Larkspur's machines, with this reserve.** Each has one large instance and four small ones, so every large instance that stays awake keeps eight accelerators and a whole host on. The prototype's machines had two large instances or eight small ones.

| Mean over the day | Machines of 50 | kW |
|---|---|---|
| The large pool's need, by arithmetic | 16.4 | About 2,150 |
| 1.7 times that, by arithmetic | 27.9 | About 3,050 |
| The reserve: 1.7 times the ten minutes' peak, a rack, and the site's own bursts, by arithmetic | 34.3 | About 3,550 |
| Measured, with the 45 minutes' peak, and machines that are waking or stuck | 37.1 awake | 4,047 |

On the prototype's machines (`12f0e8cd`), the same day drew 2,854 kW, and nobody was late or refused. So the layout explains three quarters of the miss. The prototype's 2,313 was at twice this size, with no stuck machine, no allowance for the site's own bursts and a peak of only ten minutes.

What might close the gap is to count on flexible work moving to the small pool in a burst, since most of the awake small instances are idle. That degrades answers with no command, so it needs an operator's leave.

**A lost fleet brings its contexts home uncached.** The reserve counts the work, and not the reading of all its contexts at once, for which a site with every machine on uses its idle instances.

**A stuck machine is left to the operator.** To switch it off and on again would save its power, but its gate cannot confirm anything, and it may be serving an island.
