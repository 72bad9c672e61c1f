# Figures of earlier versions

These stood in [the manual](../docs/performance.md) until 0.4.0. Each names the version that it measured. They are from real processes on AMD EPYC virtual machines, with simulated accelerators and a simulated meter.

## All of Larkspur on separate machines

These drills of 0.3.0 play `faults/peak-with-faults` and `faults/production-with-faults` at full size and speed, with 1,000 gates and 40 routers, by [these steps](../docs/drills.md#on-separate-machines).
Larkspur is asked for 1,200 kW. The leader is killed 0.3 s after the command, one router loses the controllers, and then the busiest router and ten machines are killed.
The network was a tunnel on the machines' own cores, and their processors varied. No request was lost, failed, doubled, misrouted or refused, and status was honest.

| Traffic | Machines | On offer | t90 | Cut from 30 s | Late | Longest gap on a failed node |
|---|---|---|---|---|---|---|
| Larkspur's peak | 948 | 1,652 kW | 4.7 s | 1,218 kW | **5** of 823,724 | 0.9 s |
| Production mix | 110 | 1,143 kW | **10.9 s** | 1,212 kW | **5** of 1,646,890 | 2.8 s |

Both runs **failed on lateness**. In the first, all five requests waited between client and router while one router's network stalled, and were at most 0.11 s overdue. The routers' late counters can miss such a wait.
In virtual time the two have t90s of 4.8 and 11.5 s, and hold 1,213 and 1,209 kW. At Larkspur's peak, routers took 19 cores in all and gates 30; the busiest router took 1 core and 225 MB.
[The journal](separate-machines.md#a-thousand-machines) has the evidence, and a production run on the 948 machines that offered only 208 kW, through a fault that is now fixed.

## A tenth of Larkspur, against earlier versions

Versions alternated on an idle 32-core machine, on seeds 1 to 3. [These are shortened runs](measured.md) of the two reference scenarios. No request was lost, failed or refused.

| Traffic, command | Version | On offer | t90 | Cut at 10 s | Broken promises |
|---|---|---|---|---|---|
| Production mix, 100 kW | 0.3.0 | 102 to 107 kW | 6.3 to 6.6 s | 99 to 103 kW | None |
| | 0.2.0 | 17 to 21 kW | 52 s | 21 to 22 kW | A wrong status in each run; one late request |
| Larkspur's peak, 120 kW | 0.3.0 | 160 to 162 kW | 4.6 to 5.1 s | 120 to 121 kW | None |
| | 0.0.1 | 101 to 103 kW | 10.9 to 11.8 s | 95 to 106 kW | None |

For 0.3.0, virtual time gives the same cuts within 3% and offers within 9%. Its t90 is within 0.4 s in four runs, and off by 0.9 and 1.5 s in the other two.

## A soak, and the audit

A soak of 0.2.0, for 30 minutes at a fiftieth of Larkspur, had ten cuts and 60 random faults. All 89,651 requests completed on time, status was honest, and memory levelled off. Only six of the cuts were firm.

[The audit](audit.md) gave these results:

| Run | Version | Result |
|---|---|---|
| `e2e/audit/all`, on one machine, seeds 7 and 8 | 0.3.0 | None of 34,511 answers was wrong or lost. There were **three breaches**: status said `holding` at 88% of a cut, a request ran twice, and a fault under overload left a gap of 4.8 s |
| `e2e/audit/hosts`, on twelve machines | 0.3.0 | No breach in 4,816 answers and 53 faults. The longest gap was 1.7 s |
| Twelve machines, with partitions and power loss | 0.2.0 | No breach in 16,224 answers and 597 commands |
| All controllers lose power 25 times | 0.2.0 | None of 2,408 acknowledged commands was lost |
| Controllers' disks fill | 0.2.0 | None of 2,236 was lost, and no refused command was recorded |

## Failover time

After the leader is killed or frozen, another acknowledges a command in 0.5 s at the median and 0.8 s at worst. After SIGTERM it takes 0.05 s.
That is from `go test ./e2e -run TestLeaderLoss -failovers 40 -v`, on loopback, before 0.2.0. Controllers belong on one site's network, and have not been tested over slower links.

## Against HAProxy

In `go run ./bench/power --out out` (kept at `685d1cd1`), forty HAProxy replicas switch from `leastconn` to `balance first` at the command, on a tenth of Larkspur. [Tuned to the run's own traffic](against-haproxy.md),
they were firm for 102 kW and moved all flexible work. Ebbgate, shortly before 0.1.0, was firm for 160 kW, and delivered 120 kW in 4.8 s without moving any.

## Losing a rack

These are [the runs of 0.4.0](earlier-figures.md#losing-a-rack-in-040) in virtual time, beside two seeds of 0.3.0 from `go run ./bench/racks --binary OLD_EBBGATE --seeds 2` (that flag is kept at `685d1cd1`).

| Fault | Least cut in the hold | 0.3.0 | Back at 90% after | 0.3.0 | t90 with the fault at the command | 0.3.0 |
|---|---|---|---|---|---|---|
| A rack is killed | 95 to 96% | 77 to 78% | Never under | 1.6 s | 7.0 to 7.6 s | 7.5 to 8.2 s |
| A rack and two routers are cut off | 90 to 95% | 68 to 83% | 1.7 s | 5.3 s | 7.1 to 7.7 s | 8.7 to 11.8 s |
| Two racks are killed | 87 to 91% | 38 to 55% | 1.7 s | 19 s | 7.8 to 9.2 s | 10.6 to 19.4 s |
| Four racks and eight routers are cut off | 45 to 64% | -37 to -24% | 12 s | Over 80 s | 22 to 30 s | 61 to 71 s |

Figures in brackets are 0.3.0's. Its median gap was shorter, because moved answers did not queue on busy instances.

| Fault | Gap, p50 | p99 | Worst | Unavoidable, in a run | Their worst, over the reading | Other late, in a run |
|---|---|---|---|---|---|---|
| A rack is killed | 1.3 s (0.5) | 2.7 s (2.5) | 2.8 s (2.9) | 0 (0) | | 0 (0) |
| A rack and two routers are cut off | 1.7 s (1.4) | 2.7 s (3.1) | 3.2 s (3.7) | 2.4 (15) | 0.63 s (1.0) | 0 (8.5) |
| Two racks are killed | 1.3 s (0.7) | 2.7 s (2.5) | 2.9 s (5.7) | 0 (0) | | 0 (5) |
| Four racks and eight routers are cut off | 1.7 s (1.4) | 2.7 s (3.2) | 3.4 s (6.2) | 11 (34) | 0.70 s (3.5) | 1.2 (51) |

## Relay cost

These are thousands of tokens per CPU-second, from [the same alternating runs](../docs/performance.md#relay-cost).

| `--run` | Ebbgate 0.3.0 | Ebbgate 0.4.0 |
|---|---|---|
| `stream/RELAY`: HTTP/1.1 | 45 (44 to 51) | **52** (50 to 53) |
| `stream/RELAY/h2`: HTTP/2 | 33 (32 to 35) | **57** (56 to 58) |
| `whole/RELAY`: not streamed | 66 (63 to 73) | 102 (97 to 107) |

## Affinity in 0.4.0

These figures are of 0.4.0, from simulated accelerators in virtual time. The **sticky** rival is `--policy spread`: it is told each request's session, and sends the turn back whenever it would be on time.

### Agents

These replay real coding-agent sessions at 15 turns a second, beside a real day's traffic. They are on a fifth of Larkspur, with kW times five, and each hour has two draws of traffic and engines.
[Scoring](../docs/scoring.md#fleets) defines long turns and hits. The offer is its median over the two minutes before the command, and the cost is how much higher it is with no sessions.
The command is for the whole offer. Each was firm, with honest status and nobody late or refused.

| Hour | Hits before the cut | During it | First token, p50 and p99 | Sticky rival's hits and p99 | Offer | Cost |
|---|---|---|---|---|---|---|
| 9 | 86% | 83% | 0.11 s, 8.6 s | 82%, 9.4 s | 1,102 kW | 186 kW |
| 9 | 89% | 85% | 0.09 s, 8.3 s | 88%, 8.7 s | 1,309 kW | 152 kW |
| 11 | 82% | 86% | 0.09 s, 8.2 s | 77%, 9.4 s | 1,080 kW | 160 kW |
| 11 | 83% | 88% | 0.09 s, 8.7 s | 73%, 9.4 s | 1,093 kW | 162 kW |
| 20 | 85% | 90% | 0.09 s, 8.5 s | 78%, 9.3 s | 1,321 kW | 168 kW |
| 20 | 88% | 81% | 0.08 s, 8.6 s | 81%, 9.5 s | 1,321 kW | 157 kW |
| 9, with 60 chat turns a second | 69% | 65% | 0.17 s, 8.8 s | 63%, 9.4 s | 1,089 kW | 199 kW |
| 11, the same | 63% | 67% | 0.17 s, 9.1 s | 60%, 9.4 s | 1,069 kW | 171 kW |
| 20, the same | 65% | 73% | 0.17 s, 9.0 s | 61%, 9.2 s | 1,274 kW | 215 kW |

About a tenth of agents' long turns are a context's first, which no placement can find. With the chats, it is about a quarter.

With agents alone, memory is the limit. These are on 200 large instances for 575 s, with rates times five. Caches start cold, so the first 180 s are also left out.

| Turns a second | Ebbgate's hits | Refused, in all and after 180 s | Sticky rival's hits | Refused |
|---|---|---|---|---|
| 140 | 74% | 0 and 0 | 41% | 0 and 0 |
| 150 | 73% | 3 and 0 | 44% | 43 and 0 |
| 160 | 72% | 22 and 0 | 28% | 410 and 273 |
| 190 | 54% | 221 and 0 | | |
| 210 | 46% | 1,559 and 965 | 29% | 3,676 and 2,628 |

Nobody was late in those, or among 90,000 turns at 200 a second. On other sessions, refusals went on at 190.

### Chats

These are means of seeds 3 and 4 of `go run ./bench/affinity -designs none,sticky,pure,ebbgate`, on a quarter of Larkspur. Mooncake's trace is given with `-mooncake`.
Each cell has the share of prompt tokens found in a cache, and the largest firm command that the run's deepest cut supports. Pure hashing ignores the plan.

| Workload | No affinity | Sticky | Pure hashing | Ebbgate |
|---|---|---|---|---|
| Chats of four turns | 1%, 348 kW | 89%, 232 kW | 89%, 214 kW | 86%, 297 kW |
| The same, with three very busy conversations | 10%, 362 kW | 87%, 225 kW | 88%, 216 kW | 85%, 307 kW |
| Named conversations that never return | 0%, 422 kW | 0%, 294 kW | 0%, 269 kW | 0%, 408 kW |
| Mooncake | 4%, 90 kW | 29%, 89 kW | 28%, 56 kW | 25%, 103 kW |

A cut moves by about 15 kW from seed to seed. Over seeds 3 to 8, conversations that never return support 415 kW, and 416 with no affinity.

## Losing a rack in 0.4.0

The site is all of Larkspur on the production mix, holding 1,000 kW. A rack is 5% of the machines. Each run has its fault for 40 s at the command, and again on other racks 80 s later.
Ranges are over five seeds. [The journal](earlier-figures.md#losing-a-rack) sets these figures beside earlier ones.

### The cut

| Fault | Least cut in the hold | Back at 90% after | t90 with the fault at the command | Flexible requests moved |
|---|---|---|---|---|
| A rack is killed | 95 to 96% | Never under | 7.0 to 7.6 s | 39% |
| A rack and two routers are cut off | 90 to 95% | 1.7 s | 7.1 to 7.7 s | 38% |
| Two racks are killed | 87 to 91% | 1.7 s | 7.8 to 9.2 s | 43% |
| Four racks and eight routers are cut off | 45 to 64% | 12 s | 22 to 30 s | 68% |

With four racks cut off at the command, status on one seed promised 11% less than was then delivered. It does not count on silent machines' answers ending.

### The answers

A gap is a moved answer's longest wait for a token. Times are the worst of the seeds, and counts are of all five.
An [unavoidable](../docs/scoring.md) gap is one whose context no idle instance could have read within the 3 s.

| Fault | Moved | Gap, p50 | p99 | Worst | Unavoidable | Their worst, over the reading | Other late |
|---|---|---|---|---|---|---|---|
| A rack is killed | 7,108 | 1.3 s | 2.7 s | 2.8 s | 0 | | 0 |
| A rack and two routers are cut off | 6,853 | 1.7 s | 2.7 s | 3.2 s | 12 | 0.63 s | 0 |
| Two racks are killed | 14,910 | 1.3 s | 2.7 s | 2.9 s | 0 | | 0 |
| Four racks and eight routers are cut off | 24,754 | 1.7 s | 2.7 s | 3.4 s | 55 | 0.70 s | **6** |

Nothing was lost, doubled or needlessly refused. With one rack cut off, one other wait reached 3.06 s, and was within its own target.
With four, at least three of the six were new small requests on healthy machines. They were sent in the fault's first 0.3 s, and were up to 0.05 s late.

### With agents

This is a fifth of the size: hour 11 of the real day with coding agents beside it, holding 160 kW of the 200 to 221 on offer. Each of the five seeds has its own trace, given with `--scenario`.
An agent's context takes up to 10 s to read again.

| Fault | Least cut in the hold | Back at 90% after | t90 with the fault at the command |
|---|---|---|---|
| A rack is killed | 77 to 93% | 1.8 s | 5.2 to 6.7 s |
| A rack and two routers are cut off | 75 to 88% | 2.3 s | 5.5 to 6.7 s |
| Two racks are killed | 62 to 84% | 2.6 s | 12 to 23 s |
| Four racks and eight routers are cut off | -30 to 1% | 38 s to over 80 | 36 s to over 80 |

| Fault | Gap, p50 | p99 | Worst | Unavoidable | Their worst, over the reading | Other late | Needless refusals |
|---|---|---|---|---|---|---|---|
| A rack is killed | 1.2 s | 2.7 s | 9.7 s | 7 | 0.19 s | 0 | 0 |
| A rack and two routers are cut off | 1.7 s | 2.7 s | 10.0 s | 8 | 0.72 s | 0 | 0 |
| Two racks are killed | 1.3 s | 2.7 s | 9.7 s | 13 | 0.38 s | 0 | 0 |
| Four racks and eight routers are cut off | 1.6 s | 2.9 s | 10.2 s | 24 | 0.72 s | **20** | **118** |

Nothing was lost or doubled. With four racks cut off, the moved contexts fill every survivor for a second or two.
In three of the twenty runs, each with two or more racks lost at the command, status promised over 10% too little.

### What it costs

Each row is a build with one part left out, and no fault. [The journal](moving-answers.md#what-each-part-costs) has the method.

| Without | Firm kW at a tenth of the size, by seed | Output in an overload | Flexible requests moved for 1,000 kW |
|---|---|---|---|
| Nothing | 115, 125, 117 | 100% | 33% |
| Packing of moved answers and overflow | 114, 124, 114 | 99.7% | 33 to 40% |
| Spreading of packed instances over racks | 112, 125, 115 | 100.1% | 33% |
| [Flexible work moved for racks' sake](../docs/planning.md#during-a-command) | 115, 125, 117 | 100% | **5 to 6%** |

So the one large price is flexible work: about six times as many requests change model as the cut alone needs.
Faster notice and the rules for islands change nothing until something fails. But a rack that stalls for 0.3 to 0.5 s has its longest contexts moved, which is about 3% of its answers.

## The rules in detail, as of 0.6.0

| Sites | Seeds | Baseline | On offer | Asked | Enough for | Steps met | Late | Refused | Highest, of a limit | Cache hits, points |
|---|---|---|---|---|---|---|---|---|---|---|
| Ready | 3 | 22,280 | 5,920 | 5,580 / 6,900 / 8,250 | 6,240 / 7,340 / 8,360 | 9 of 9 | 0 | 0 | 99.6% | -3.1 |
| Saving | 3 | 18,120 | 1,780 | 2,100 / 3,300 / 4,500 | 2,340 / 3,370 / 4,430 | 7 of 9 | 0 | 0 | 87.8% | -4.9 |
| Resold | 3 | 22,260 | 4,660 | 3,600 / 4,650 / 8,100 | 4,000 / 5,820 / 8,200 | 9 of 9 | 0 | 0 | 99.5% | -3.0 |
| Ready, at full size | 1 | 22,345 | 6,427 | 5,580 / 6,900 / 8,250 | 5,971 / 7,431 / 8,369 | 3 of 3 | 0 | 0 | 99.3% | -1.7 |
| Saving, at full size | 1 | 18,671 | 2,370 | 2,100 / 3,300 / 4,500 | 2,423 / 3,559 / 4,556 | 3 of 3 | 0 | 0 | 86.6% | -1.4 |
| Resold, at full size | 1 | 22,349 | 5,458 | 3,600 / 4,650 / 8,100 | 3,957 / 5,872 / 8,210 | 3 of 3 | 3 | 0 | 99.2% | +0.2 |

The first three rows are seeds 31 to 33 at commit `a1084653`, with `--skip-backlog`. The full-size runs are earlier, and the saving one predates a fall in that baseline.
**Saving sites miss the last step on two seeds,** by up to 1.6%, and on one of them an answer moved with no fault. Sites steer to what is asked, so "Enough for" is otherwise not the most that they could cut.

## The fleet, shortly before 0.6.0

| Sites | Commit, seed | Baseline | On offer | Asked | Enough for | Highest, of a limit | Cache hits, points |
|---|---|---|---|---|---|---|---|
| Ready | Near `a1084653`, 31 to 33 | 22,280 | 5,920 | 5,580 / 6,900 / 8,250 | 6,240 / 7,340 / 8,360 | 99.6% | -3.1 |
| Saving | `ba2cf112`, 51 | 18,340 | 1,980 | 2,100 / 3,300 / 4,500 | 2,445 / 3,575 / 4,550 | 86.1% | -3.6 |
| Resold, at full size | `ba2cf112`, 51 | 22,371 | 5,369 | 3,600 / 4,650 / 8,100 | 3,961 / 5,829 / 8,208 | 99.2% | +0.8 |

Nobody was late or refused. All these commits are shortly before the release. Saving sites' last step has little margin, and has been missed by 0.7% on another seed. Sites steer to what is asked, so "Enough for" is not the most that they could cut.

`ebbgate lab check fleet/long-hold --scale 0.05` holds 88 kW for four hours, where 78 to 80 were on offer. On seeds 21 and 22 it was firm and steady, each time within 0.7 kW of the band's edge. Nobody was late or refused, and no receiver passed its limit.
About 133,000 waits expired, and the backlog added up to 2.9% after the release. The worst receiver's cache hits were 2.0 points under the same fleet's with no call, and 8.2 under a small sample from before the call.

Each conversation that moves misses its cache once. So a deep call of under four minutes lowers receivers' hits by over 4 points.
