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

[The audit](../docs/guarantees.md#the-audit) gave these results:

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

These are [the runs of 0.4.0](../docs/racks.md) in virtual time, beside two seeds of 0.3.0 from `go run ./bench/racks --binary OLD_EBBGATE --seeds 2` (that flag is kept at `685d1cd1`).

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
