# Checking release 0.8.0

An independent check of [the new features' promises](promises-of-0.8.md), by a model that wrote none of the code. The programs ran as separate processes on one busy host. **All accelerators, meters and power switches were simulated, and lateness was not judged.**

No client got wrong, repeated or spliced text, and no key got two answers. No prompt was changed, ran at a forbidden site, or hit another tenant's context. No command was lost, and no machine was switched off with work.
The check found five bugs, all where rest meets another feature. Three overstated a cut. Four are mended by the checker, and a second reader of those changes found no fault.

## Finds

| Find | How it showed | Now |
|---|---|---|
| **Rests that no meter had shown counted toward a later cut.** A resting machine is taken to be idle until a reading shows its fall, so a baseline from the model had its power | Three of five machines rested for a standing limit while the meter was out. A cut began, and the meter returned. Status said `holding` at 16 kW, and the report 15.8, for a true 0.7 | Mended. The same run reads `short`, and about 3 kW too low |
| **The same with a metered baseline,** if the meter is slow or has just come back | Only in the estimator's tests: 860 and 310 kW too high, with 760 kW at rest | Mended |
| **A machine that had been ordered on still counted,** until the meter or the hook showed its boot about 3 s later | Record 2: `holding` at 5.4 kW, for a true cut of nothing. In virtual time, up to 4.0 kW after each boot | Mended for `delivered_kw` and `holding`: record 9 met the same moment, and gave -0.6. `own_cut_kw` and `saved_kw` still lag |
| **A scheduled replacement did not end its command's rests** | A ceiling of 8 hours was to be eased after 5 minutes, and the controller was killed before then. The hook had the machine off for 8 hours | Mended. It woke at the replacement's start |
| **A release that no controller outlives never reaches the hook** | The controller was killed just after it acknowledged. In virtual time, 3 s later is soon enough | Open, as [RS4](../docs/known-issues.md) |

Only the third came from the records. The others came from reading `command.HeldUntil` and `metering`, and asking what each assumes of a machine that is off.

Two mends of the first were weighed. Leaving unseen rests out of the baseline survives any loss of memory, but takes the offer to nothing at a site with no meter. So the baseline keeps them as a guess, which comes off as the meter shows them, as it does for absent machines. A slow meter soon reads again, so there they are left out.
Closing RS4 would make each release wait for the hook, and would still fail while the hook is silent.

## The records

Each had three sites in a network namespace, all with a shared cache tier and spans. One had 5 or 6 machines, rest and the real Redfish hook. A second, of its area, was called with it. A third, in another area, had a standing limit and took their work.
Eight API keys and tenants sent 5 to 12 requests a second, on chat and Messages. Two names had a different secret at another site. Clients went direct or through `connect`, shared keys, hung up, and repeated up to 95 s later.
Agents' sessions of 6,000 to 40,000 tokens edited earlier messages, and copied other tenants' whole conversations. A tap before each engine logged its prompt's hash and salt. A proxy before the switches could lie or act late. A far-off schedule was loaded every 7 s.

Besides each script's faults, most records had random ones: nodes were killed, stopped, paused, wiped and cut off in one or both directions, sites were split or isolated, and engines and tiers failed.
The last column counts the times that a controller lost the lead of either Raft group. Far more than the faults shows a starved host.

| | Commit | Script | Calls | Whole | Faults | Deposed |
|---|---|---|--:|--:|--:|--:|
| 0 | `4744ae13` | A trial of the recorder, stopped early. **Invalid** | 1,306 | 829 | 0 | 43 |
| 1 | `4744ae13` | The leader dies as machines stop, the hook is paused, and every controller is down over the command's end. Starved | 7,431 | 4,955 | 36 | 123 |
| 2 | `4744ae13` | Both sites split, shutdowns act 80 s late, the hook loses its disk, and a second cut comes as machines boot | 7,305 | 6,287 | 33 | 22 |
| 3 | `89203d4d` | Shutdowns hang while the BMCs say off. The meter fails, the quorum goes, and all controllers restart | 6,797 | 5,986 | 29 | 7 |
| 4 | `e8ec82c8` | A receiver rests machines that keep its guests' answers | 8,882 | 6,585 | 0 | 3 |
| 5 | With the mends | A schedule that needs rests, a ramp limit, and a receiver whose nodes all die. Starved | 8,121 | 4,771 | 29 | 308 |
| 6 | With the mends | Two holders want more than the receiver's limit leaves. Each side loses its controllers, or is split | 12,305 | 10,440 | 8 | 7 |
| 7 | `ee74abbf` | The same, with more room. Starved | 17,945 | 8,851 | 8 | 360 |
| **8** | **`f6468681`** | As 1, beside CI | 7,336 | 4,848 | 30 | 55 |
| **9** | **`f6468681`** | As 2, beside CI | 7,840 | 5,948 | 28 | 90 |

Records 3 to 7 ran at twice real time. A starved record can show a wrong answer, but says little about refusals or depth.
Of the other 4,380 calls in the last two, 2,872 were refused, 189 ended in an error, and the rest hung up on purpose. Of those refusals, 1,479 were of routers that were short of CPU, and 966 of callers' keys with no key table.

The checker caught each of 38 breaches that were planted in copies of the records, such as a spliced answer, a shared salt, a shutdown with an answer running, a rest counted unseen, and a deposed leader that grants.

## The promises

Counts are of the last two records, and then of all nine.

| Promises | Judged by | Verdict |
|---|---|---|
| 5, 10, 30, 34 | Every token once and in order, from the right model: 12,236 and 67,553. One answer for a key: 1,694 and 9,925. Runs at an allowed site: 9,431 and 50,073 | Held |
| 1 | No engine started a refused request: 627 and 3,911 | Held. Three prompts ran twice with no injected fault, all on a starved host |
| 8, 28 | No two tenants shared a salt. A conversation that only others had sent got no hit: 36 and 209. The tier gave 318 turns their contexts | Held. Who can recall kept text was only read |
| 27 | The engine's prompt was the client's in each of those runs. 572 were long turns at a peer, and over 17 MB of kept text was found | Held |
| 13, 16 | No work on a machine from its shutdown on, and its pool's reserve awake: 5 and 18 shutdowns | Held. The load was far under the reserve |
| 14 | 112 repeats and resumes of answers whose machines had rested were whole, 6 of them guests'. Two failed: one at a dead router, and one just after a gate that could have inherited it was killed | Held |
| 15, 35, 41 | `delivered_kw` in 1,457 and 6,584 readings, `holding` in 349 and 1,498, and 91 and 235 intervals of reports | **Broke** in three ways, as above. In the last two records `delivered_kw` was at most 0.9 kW over the truth |
| 17 | Every machine came back into service | Held |
| 18 | With every controller down, the first machine was switched on within 0.2 s of the command's end, and the others at the hook's pace | Held for a command that runs out. **Broke** for a replacement and a release |
| 21, 22, 26 | 148 and 735 acknowledged schedules lasted whole, and 56 refused ones never appeared. None ended unless it was named | Held. Loading one twice was only read |
| 23, 33 | A passed ceiling or limit was reported. The receiver's 10 s mean never passed its limit | Held |
| 31 | Guests' work fitted their grants in 182 and 831 spans of 10 s. A cut-off controller granted nothing after 7 s, in 11 partitions | Held as far as a record shows. Status gives grants but not room, so their sum was judged only by the receiver's limit |
| 32 | No guest ran at a site with no controller. In record 8, work went on leaving one until the command's end | Held. In 6 it stopped after 5 s, as the receiver's room fell to nothing, and in 7 after 20 s. The manual now says that a lease is then lost |
| 37, 38 | No text or secret in any log or span, no key's name in 14,677 spans of peers, and one true row for each of 12,210 requests | Held |
| 40 | In record 3 the log had 10,312 kJ, for a true 10,269 above idle | Held for the sum. Each key's was not judged |
| 2, 3, 11, 20, 39 | | Not judged: they concern time or room, which this host could not show |
| 4, 6, 12, 24, 25, 36 | | Not judged: sites this small offer next to nothing, and their noise hides a ramp |
| 7, 9, 19, 29 | | Not judged: no client sent those fields, all engines had one set of weights, and a record sees neither a deposed leader's calls nor a gate's memory. 19 and 29 were read |

## Breaches that the checker reported

It allows a figure of a cut 1.5 kW or 10%, where the guarantee allows these sites' noise of over 3 kW. It allows `saved_kw` 2.5 kW, raised from 1.5 after record 1 had 1.9.

| Record | Breach | Cause |
|---|---|---|
| 2 | 4 readings with an overstated cut | The third find |
| 9 | `own_cut_kw` was up to 4.8 kW too high in 3 readings | What is left of that find |
| 5, 9 | `saved_kw` was too high by up to a machine in 18 readings, while one booted | In 5, mostly just after a change of leader. Not traced further |
| 8 | `own_cut_kw` was once 1.7 kW too high | Within the noise |
| 8 | One resume of an answer at a peer got `answer_interrupted`, 5 s after its site's controllers died. This client did not try again, and the 12 around it were whole | Not traced |
| 8 | 35 errors after routers were wiped with no controller up | A stated limit |
| 6 | 12 repeats got `answer_lost` after 30 s of a split | A stated limit, which the guarantees now give too |
| 6 | A machine was still loading at the end | It served a second later |
| 1, 2, 4, 5, 8 | A secret at an engine, a lost command, a changed prompt, unreported ceilings and late wakes | The checker's own errors. Its pattern for a secret was loose enough for a trace id, it read one site's ledger for another's, it hashed tools and messages in order, it judged ceilings before their starts, and it timed the simulator's boots in place of the hook's presses |

The other errors had a stated cause: the client's router had failed, the gate that kept its text had been killed or was out of reach, or a caller's key waited for the table for longer than its client did. A private key's finished answer is also lost when its gate is stopped, so a resume then needs `ebbgate_received`.
The checker cannot tell which gate inherits an answer, so it lets the kill of any gate of that site explain a lost one.

## Not tried

`rest_machines: always`, feeds, enrolled gates, a recovery beside rests, an upgrade, groups, prefill workers, real engines, and a release on a full site.
