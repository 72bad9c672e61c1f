# Checks that can fail

## The problem

Each excuse in the scorer and the audit had been added to explain one failed run, and together they hid whole kinds of fault. Planted breaches showed it:

| Planted | Why it passed |
|---|---|
| Status gives 0 kW for a true 1,010, after any step of the meter | The tolerance was `uncertainty_kw`, which the product states itself |
| A boast at 10 s, with 10 kW of other load coming on at 20 s | Any rise of load switched the check off |
| No status for 11 s | Any fault on a controller excused silence |
| 2.8 s a token on a healthy machine, and a second run, in the audit | A request that started after a fault began counted as touched by it, on any machine |
| A real day's trace with a slow tail | The limits went by the scenario's name |
| A command that is not firm, in CI | Only violations were asserted, and that is a miss |

## What was chosen

**An excuse has a size and an end, and both come from the fault's record.** A step allows its own kW, while it lasts. A quorum is lost only if the faults took one away, which the
scorer replays, with the rule that a restarted controller must catch up first. A second run needs a fault of its own. The 5 s to notice a slow node now holds for partitions and pauses too, which had excused their whole length.

A step's allowance is the difference between its size now and its mean over the baseline. That one rule covers a step in the baseline's window, and the end of an old step, which is a step too.

**One status can be a lie.** The old rule asked for one right status in each 10 s, so nine wrong seconds in ten passed. Now no status may give more than the cut was at some time in the last 10 s.
That replaced the rule about claiming 90% early, which it implies.

**`holding` is a claim.** A new rule fails a status that newly says it under 80%. It failed seven shipped scenarios at once, such as `holding` at 0.4 of 3 kW: the planner allowed its margin for noise, which is more than a small command.
With that fixed, one was left at 6.4 of 8.0 kW, on a steep ramp. True power lags load by 0.3 s, so the rule now looks half a second each way, and that run passes.

**No word of the product's reaches the score.** A virtual router used to tell the scorer which gate held a request whose commit never arrived. No witness can know that, so the scorer now counts apart any request that was sent in the 0.1 s
before a machine failed and had not started. In virtual time placing takes under a millisecond, so that is about two requests a fault at full size. It also works on real processes, which had no such rule.

One word is left: a scheduled command's baseline ends when status first shows it, since the site sheds ahead. Status cannot end the judging of the command in force that way, and the lead time is reported.

**Room is held to the engine.** The gate had copied the scorer's formula for a half-empty instance, so a mistake in both would never show. A test now drives a simulated engine to each limit, and compares the scorer's verdict with the engine's own counts.
They agree under 42% and over 58%. Logging each first token would remove the formula, but adds half again to the engines' records, and was not tried. So a cached prompt still counts as owed in full, which is lenient.

## What virtual time had left out

| Left out | Effect of putting it in |
|---|---|
| Claims of idempotency keys, with no fault | See below |
| The last token's wait for a sweep | The large pool's p99 time a token on the production mix is 62 ms, since answers of a few tokens wait up to 48 ms under any policy. Ratios of p99 are therefore nearer 1 than before |
| The tokens before a withheld call were read up to 200 ms late | Gates had taken small engines for up to 1.6 times slow |
| Steps lengthen within a burst | A straight line through a 20,000-token answer left a false gap of 1.9 s. One schedule in 100 on the production mix had failed by it |

CPU seconds for `larkspur-peak` at 0.4, each pair side by side on a busy machine:

| Claims | Without | With |
|---|---|---|
| One appointment for all three homes | 25.0 | 27.6 |
| The same, with a tighter loop for ranking homes and `GOGC=300` | 25.4 | 28.6 |
| Answered at once while nothing is broken, with both of those | 21.9 | 22.5 |

The profile had blamed the ranking, at 7%. That was the wrong guess: the extra appointment cost more, probably because the request's memory had gone cold by then.

## Quantiles in place of two traces

Independent quantiles of prompts and answers would lose the link between them: Azure's long prompts have short answers. So each file has twenty bands of prompt length, with the quantiles of both in each.

| Rows, then bands | Azure | Mooncake |
|---|---|---|
| Mean and p99 prompt | 1,155 and 4,142; 1,155 and 4,144 | 12,035 and 85,399; 12,044 and 85,501 |
| Mean and p99 answer | 211 and 601; 209 and 602 | 343 and 1,115; 340 and 1,132 |
| Their correlation | -0.11; -0.11 | 0.07; 0.08 |
| Offer at a tenth of the size, kW, mean of five seeds | 156; 155 | 53; 56 |
| t90, s | 6.9; 7.0 | 6.6; 6.9 |
| Refused in overload at 0.03 of the size | 35,255; 35,031 | 3,140; 3,171 |

Interpolating logarithms leaves answers 1% short. Up to fifty bands did not mend that.

## Faults from outside

A tool that partitions real machines is seconds off any timetable, and the scorer allows 0.1 s. Writing the times down afterwards keeps that error, and so does having the hosts note their timetable.
So a host on the other side pings the struck ones every 20 ms. It uses UDP, because TCP's backoff would stretch a partition past its healing. This has run only on loopback, with a killed host.

## A thousand schedules

`ebbgate lab faults conditions/random-faults --scale 0.1 --seeds 1000 --seed 100001`, at `69b9a95`, on simulated accelerators: 5,035 faults and 31 million requests. **59 schedules failed.**
None lost, failed, doubled, misrouted or needlessly refused a request. They are grouped by their schedules and findings. Each cause was traced on one or more seeds of its kind, and not on every seed.

| Schedules | What broke | Cause |
|---|---|---|
| 40 | After an idle start, status at 10 s was over 10% out | In 36 the error was under 14 kW: the true cut is small, so that 10% of it can be less than the meter's own error, and the forecast rests on traffic that is seconds old. The other four also had a step, other load, a partition or a delayed rack. One was also silent for 2.8 s, under a new leader whose plans reached no node |
| 5 | Status newly said `holding`, or gave too much, just after other load rose | The meter is 2 s late, and a rise is left out until it has been confirmed |
| 3 | Status stayed low for over 10 s after a step or a load had ended | The fall is taken for unconfirmed |
| 5 | Status at 10 s was wrong while all nodes were cut off from the controllers | It cannot know when the partition will heal, and has only the meter |
| 4 | One small request was 0.01 to 0.35 s late at its first token | Links to some gates had 60 to 75 ms of delay. A delayed rack makes one request late on every seed |
| 2 | A gap of 3.0 or 3.3 s on a failing component | Loss of over 4% on the request's router, in one case just after its machine was paused |

Earlier batches found three faults that were mended. A baseline was a plain mean of entries, which ran up to a second ahead: 21 of 250 schedules failed then, and 11 of those 21 on a later build with a mean over time.
The gates' account of a leaderless spell replaced metered seconds, and left a baseline 14 kW high. And the cut promised for 30 s could not be negative.

Forgetting the traffic's rates when they jump threefold seemed the cure for idle starts. Of 35 such schedules, 13 failed without it and 15 with it, since the forecasts then erred low. It was dropped.

## Drills on real processes

CI's drills accepted any number of late answers, needless refusals, and wrong or silent statuses, since a busy host can cause them all. The tests' client repeated a `busy` refusal for a minute.
Now each such finding carries its span and its excess, and the test samples how long the kernel kept the drill's own processes from a core.

| Breach | Is set aside only if, in its span |
|---|---|
| Late, or no status | The waits add up to the excess |
| A wrong status | One unbroken stall lasted a second of site time |
| A refusal, or `busy` | One process's threads waited 0.2 s in the last 3, which is the least that can strain a node |

A sleeping witness alone was rejected: the scheduler wakes it ahead of busy nodes, so it sees too little. The host's pressure figure was too, since it counts other tests' cores.
Lateness was expected at once. In 14 runs of each drill, on 32 cores at a load of 35 to 75, there was no violation at all, so the old excuses had been hiding nothing in these two schedules.
CI also plays the audit's `calm` and `short` plans, in which its rules for status run.
