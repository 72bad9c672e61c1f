# Performance up to 0.6.0

This was [the manual's page](../docs/performance.md) until 0.6.0, which keeps only the figures that are still current.

Every node here is a real process on real sockets, on AMD EPYC virtual machines. **The accelerators and the meter are simulated.** [Results](../docs/results.md) has the figures from virtual time.
Figures are of 0.4.0 unless they name another version. [The journal](earlier-figures.md) has those of earlier versions, which include the audit, and a cut made with HAProxy.

## All of Larkspur on separate machines

One run at full speed had 1,000 gates, 40 routers and three controllers on 772 machines, by [these steps](../docs/drills.md#on-separate-machines). It was commit `03d96e7` with the change of `08f646a`.
From an idle start, it played 12 minutes of hour 9 of the [real day](../bench/results/tables.md#a-real-day) with [coding agents](earlier-figures.md#agents). At 480 s it called the whole offer, and killed the leader 0.3 s later.
The busiest router was killed at 550 s, and a rack at 620 s. The network was a tunnel on the machines' own cores, and their processors varied.

| | 772 machines | Virtual time |
|---|---|---|
| On offer, and called | 1,233 kW | 1,238 kW |
| Median offer from 180 s on, and the least | 1,226 and **1,069 kW** | 1,259 and 1,166 kW |
| t90 | 7.7 s | 7.7 s |
| Cut from 30 s: mean and least | 1,258 and 1,204 kW | 1,258 and 1,225 kW |
| Flexible requests moved | **69%** | 46% |
| Long turns that hit a cache in the cut, and their median first token | **74%, 0.28 s** | 84%, 0.10 s |
| Lost, failed, doubled or misrouted, of 1,423,188 | 0 | 0 |
| Refused | **1** | 0 |
| Late, and [unavoidable gaps](../docs/scoring.md#requests) besides | **172** and 2 | **1** and 9 |

The cut was firm and steady, and status was honest. The run **failed on lateness**:

| Late | When | What the records show |
|---|---|---|
| 71, and the refusal | In the first 1.3 s, as traffic went from none to 2,000 requests a second | Three routers' packets queued. They were at most 1.1 s overdue |
| 98 | From 539 s on, all sent to one router | Its machine was losing three of its six cores to its host. They were at most 0.6 s overdue |
| 3 | | One waited on a stalling machine, one on its engine, and one had a gap of 3.2 s when the rack died |

Routers' late counters read **128**, where clients saw 171 late that were not on a failing node. No router counted too many.
Before the cut, routers took 13 cores in all, gates 27 and controllers 0.9. [The journal](separate-machines.md#the-real-day-on-772-machines) has the evidence.

## A rack and a split, on 40 machines

A fifth of Larkspur holds 200 kW on the production mix, at commit `d0731b0`. Each rack has a machine of its own, as have ten routers and three controllers.
The faults are [real partitions and a real loss of power](../docs/drills.md#on-separate-machines), one after another in one hold. Virtual time played them at the moments that the hosts recorded.

| | 40 machines | Virtual time |
|---|---|---|
| On offer; time to 90%; mean cut before the faults | 216 kW; 7.4 s; 203 kW | 217 kW; 7.3 s; 202 kW |
| A rack and a router are cut off for 40 s: least and mean cut | 191 and 203 kW | 185 and 203 kW |
| A rack loses power | 193 and 203 kW | 195 and 203 kW |
| The site is split in two for 50 s | **-2** and 180 kW | **63** and 195 kW |
| Back at 90% after the split began | **35 s** | **13 s** |
| Moved answers' gaps: p50, p99, worst | 1.7, 2.7, **3.7 s** | 1.7, 2.7, **3.1 s** |
| Late, of 364,202 | **12** | **2** |

Nothing was lost, doubled or refused, and the real run's status was honest. All twelve were late in the split or as it healed.
A split's depth depends on its moment: moved by up to 3 s in virtual time, its least cut ran from -3 to 63 kW, and it was back after 13 to 36 s.

## Against earlier versions

Versions alternated at a tenth of Larkspur, on seeds 1 to 3 of [shortened runs](versions-compared.md). Every run kept every promise. The afternoon is one of 0.3.0's worst hours.

| Traffic, command | Version | On offer | t90 | Flexible work moved |
|---|---|---|---|---|
| The real day at 14:00, 100 kW | 0.4.0 | 124 to 132 kW | 5.0 to 6.0 s | 3 to 5% |
| | 0.3.0 | 40 to 53 kW | 20 to 31 s | 38 to 92% |
| Larkspur's peak, 120 kW | 0.4.0 | 152 to 153 kW | 4.8 to 5.3 s | None |
| | 0.3.0 | 158 to 162 kW | 4.5 to 4.9 s | None |
| | 0.0.1 | 103 to 104 kW | 9.5 to 10.9 s | 44 to 46% |

## Under faults

```sh
ebbgate drill faults/NAME --scale 0.1 --machines 20 --clock-scale 0.5 --out out
```

Every scenario in `faults/` ran once at commit `6601ba6`, each on an idle machine of its own. The long ones were [smaller](separate-machines.md#every-fault-scenario), and the soak had 60 random faults.
None lost, doubled or misrouted a request, and 20 of the 22 kept every promise. Two failed:

- `overload-small-site` had late requests. It ran again at `8586fcd`, and still had **1 of 4,536 late**, with a gap of 3.09 s after an engine hung.
- In the soak, **status was silent for 2.3 s**. The leader was cut off while no controller could hear any gate.

With every gate cut off from the controllers for 63 minutes at `--clock-scale 3`, a site of four machines answered all 15,368 requests once and on time.
So it did at ten times real speed at `8586fcd`, but **status was silent for 2.2 s** when the leader was killed.

## Relay cost

`go run ./bench/relay --run RUN` sends the load of Larkspur's busiest router through one relay with four threads, to stand-in engines. That is 275 requests and 137,000 tokens a second, from clients on TLS.
It counts Ebbgate's 100 gates too, and checks every token. Figures are medians of three alternating runs, with ranges, on an otherwise idle machine of 32 cores. Those in bold miss their goal.

They are of commit `418d0a4`, whose gates had a timer that [proved unsafe](waking-up.md#the-timer-that-we-had-to-give-back). Without it a token takes about 0.7 µs more, or 4% of a streamed one and 8% of any other.

| Thousands of tokens per CPU-second | nginx 1.22.1 | HAProxy 2.6.12 | Ebbgate | Over the better peer; the goal is 2 |
|---|---|---|---|---|
| `stream/RELAY`: HTTP/1.1 | 36 (36 to 39) | 36 (36 to 36) | 53 (53 to 54) | **1.46** (1.37 to 1.50) |
| `stream/RELAY/h2`: HTTP/2 | 41 (41 to 43) | 46 (43 to 46) | 57 (56 to 57) | **1.26** (1.22 to 1.32) |
| `whole/RELAY`: not streamed | 1,820 (1,715 to 2,094) | | 111 (111 to 114) | **0.06** |

| Ebbgate | Router, µs a token | Gates | First token at p99, ms | Router's KB a stream |
|---|---|---|---|---|
| `stream`, on HTTP/1.1 | 7.8 (7.7 to 8.0) | 10.9 (10.7 to 10.9) | 4.9 (4.5 to 5.2) | 72 |
| `stream`, on HTTP/2 | 7.0 (6.9 to 7.1) | 10.6 (10.5 to 10.7) | 4.8 (4.3 to 5.0) | 35 |
| `keyed`: with idempotency keys | 10.2 (10.0 to 10.6) | 14.1 (13.5 to 14.4) | 6.3 (5.6 to 6.5) | 80 |
| `agent`: every prompt is 400 KB | 13.9 (13.2 to 14.4) | 18.9 (17.7 to 21.8) | 28 (21 to 45) | 602 |
| `messages`: the same through the Messages API | 18.3 (17.7 to 19.6) | 19.3 (17.5 to 19.5) | 47 (46 to 56) | 795 |
| `whole`: not streamed | 2.0 (2.0 to 2.1) | 6.9 (6.8 to 7.1) | | 65 |

- **The first token.** With no relay (`stream/direct`) its p99 is 3.9 ms (3.4 to 3.9). So Ebbgate adds about 1 ms for a short prompt, or 2.4 with a key. The budget is 5 ms, and prompts of 400 KB are well over it.
- **Long prompts.** No request was refused in these runs. But `messages` takes 2.5 of the router's four threads, and one of three earlier runs refused 1 request in about 4,300. [Size routers](../docs/runbook.md#size-the-hosts) with room to spare.
- **An answer that is not streamed** costs **1.8 times** less than in 0.3.0 (`--other FILE`, `whole/ebbgate-other`), where the goal is 5. Little of its cost is in its tokens: the gates take 0.38 cores in all with almost no traffic (`--rate 1`).
- **The lead needs spare CPU.** It comes from [joining tokens](../docs/requests.md), but what is left is mostly waking up, which is dearer on a busy machine.
  The only runs without that timer, at `7f74156`, met a host that kept the CPUs waiting. Ebbgate then relayed **1.21** (1.03 to 1.36) times what nginx did, and on HTTP/2 **0.89** (0.84 to 0.90) times HAProxy.
  Its first token's p99 was 6 to 11 ms, and an unstreamed answer cost 1.65 (1.46 to 2.27) times less than in 0.3.0.

Since then `stream` has come to cost up to a tenth more. At commit `268c03a`, a caller's key adds 8% (6 to 12) to it, or 14% (12 to 18) with the controller.
At 2,500 keys a second, with three controllers, it adds 3.6 ms (3.2 to 3.8) to the first token, and 4.0 (3.6 to 6.2) at p99 ([the runs](key-table.md#on-32-idle-cores)).
[The journal](waking-up.md) has the roofline, and what each technique gains.

## The key table

`go run ./bench/keytable -binary FILE -rate KEYS -for TIME` claims, finishes and confirms keys at three real controllers, checks every answer, and times commands meanwhile.
The controllers and the load shared three cores and one disk, whose sync took 0.2 ms, on a machine that was busy with other work. Times are in ms, for each run.

| Keys a second | Runs | A claim's median | Its p99 | A command's median | Its longest | Leader's cores |
|---|---|---|---|---|---|---|
| 0 | One of 15 s | | | 9 | 16 | 0.1 |
| 2,500 | Three of 15 s | 3.1, 3.4, 3.6 | 12, 12, 13 | 7 to 8 | 22 | 0.6 |
| 25,000, with 3 million in the table | Two of 170 s | 10, 14 | 113, 209 | 12 to 13 | 190 | 0.65 |

The goals are 5 ms at the median and 15 at p99 for 2,500 keys, and to hold 25,000. The tail at 25,000 is mostly from snapshots, which all three wrote to that one disk.
With the leader killed or paused (`-fault`), no operation failed, and the longest took 0.7 s.

## Ten times Larkspur

`go run ./bench/controller --scale 10 --relays 8 --for 20s` runs real controllers and [relays](../docs/feed.md#relays) for 50,000 instances. Every gate and router has its own TLS stream, but the engines are only counters.
With `--hosts` it lays the same out for separate machines. Figures in bold miss their goal.

| | Goal | One 32-core machine, three runs | 21 virtual machines, two runs |
|---|---|---|---|
| Sent to a gate; at Larkspur's size it is 5.0 KB/s | Twice that | 6.0 to 6.1 KB/s | 5.5 to 5.7 KB/s |
| Sent to a router; at Larkspur's size it is 11 KB/s | | 38 KB/s | 37 to 38 KB/s |
| Making a plan, at p99 | 50 ms | Within 45 to 50 ms | 41 and 45 ms |
| From a command until every node has it | | 0.18 to 0.30 s | |
| Oldest plan on any node when a relay is paused or killed | 1 s | 0.27 to 0.91 s | 0.34 to 0.73 s |
| The same for the leader | 1 s | 0.45 to 0.53 s | 0.52 to 1.00 s in 19 of 20, and once **1.01 s**; the median is 0.70 |
| Healthy instances taken for silent in those faults | 0 | 0 | 0 in all 28 |
| Oldest plan when a follower is paused | | 0.56 to 0.64 s | See below |
| Time for the nodes to join at once | | 10 to 12 s | 4 to 6 s |
| The leader's CPU and memory | | 1.3 cores, 330 MB | |

The voters had eight cores, the relays three, and each of ten machines ran a thousand gates on four. Their hosts took up to 8% of their CPU, and once 36%.
In those runs a relay still waited 0.5 s for a mute voter, not 0.2. A paused follower then left plans 1.5 and 1.7 s old, with 310 and 65 instances taken for silent.
That has not been run again on separate machines. [The journal](changing-leader-at-scale.md) has the details.

With `--virtual` the benchmark times only the planner, on ten copies of a virtual drill's reports.

What gives way next, by proportion from these runs:

1. **A plan's 50 ms**, at about 60,000 instances. One thread plans and takes in reports, for 55 ms of every 200, so it is full at about 180,000.
   Even now, a plan that follows a change of the roster takes 50 to 100 ms more.
2. **The 1 s at a change of leader**, at about 100,000 instances. The election and the age of the last plan take up to 0.5 s at any size.
   Hearing the fleet, planning and delivering take another 0.25 s at this one.
3. **Relays.** Each takes 0.7 cores for a thousand streams. A failed one's nodes take [detours](../docs/feed.md) while they move, but do not move back when it returns.

## A change of leader

This is the time from a fault until a follower has acknowledged the next command. Three controllers ran on one busy machine, 20 times each: `go test ./e2e -run TestLeaderLoss -failovers 20 -v`.

| The leader is | Least | Median | Most |
|---|---|---|---|
| Stopped, and hands over | 0.03 s | 0.06 s | 0.08 s |
| Killed | 0.24 s | 0.30 s | 0.34 s |
| Paused | 0.28 s | 0.28 s | 0.33 s |

## Relay cost in 0.6.0

Figures are medians and ranges of five alternating runs on four cores. Bold marks misses. They are of 0.6.0, and [0.7.0 takes a little more CPU](cost-of-the-fixes-of-0.7.md#the-relay-path).

| CPU for a request, ms | Machines, requests a second | nginx 1.22.1 | 0.5.0 | Ebbgate |
|---|---|---|---|---|
| `stream`: 500 tokens on HTTP/1.1 | 25, 69 | 14.6 (12.1–15.5) | 11.1 (9.4–11.7) | 10.9 (9.9–11.9) |
| The same on HTTP/2 | 25, 69 | 12.5 (11.6–12.8) | 10.3 (10.0–12.9) | 14.0 (13.2–15.1) |
| `whole`: 500 tokens, not streamed | 25, 69 | 0.4 (0.3–0.4) | 6.1 (5.6–6.3) | 5.3 (5.0–5.9) |
| `short`: 4 tokens, not streamed | 8, 500 | 0.16 (0.14–0.17) | 1.73 (1.61–1.88) | **1.11** (1.03–1.39) |
| Eight cores, three runs | 8, 2,500 | 0.14 (0.12–0.15) | 1.60 (1.58–1.86) | **0.83** (0.75–1.07) |
| `embeddings`: 1,024 dimensions | 8, 500 | 0.26 (0.22–0.27) | 1.76 (1.67–1.93) | **1.19** (1.11–1.28) |
| Eight cores, three runs | 8, 2,500 | 0.19 (0.18–0.22) | 1.50 (1.47–1.75) | **0.97** (0.83–1.03) |
| `embeddings+batch`: 64 texts | 8, 30 | 4.4 (4.3–4.6) | 29.2 (28.4–32.7) | **12.5** (11.6–13.2) |

The goals are nginx's CPU for streams on HTTP/1.1, and a third of 0.5.0's from `short` down. Streams are cheap because gates [join tokens](../docs/requests.md) into fewer writes.
On a contended 32-core host, with 100 machines and 275 requests a second, they took 0.93, **1.10** and **1.14** times nginx's CPU.

The first token of a short prompt takes 2.1 ms, against 1.0 through nginx. A caller's key adds about 0.7 ms of CPU, mostly at the controller.
A prompt of 400 KB takes 1.9 ms (1.6–2.0) with no relay; the goal is to add under 5. Three runs had `--machines 8 --rate 30 --tokens 10`.

| Median first token at 400 KB, ms | nginx | 0.5.0 | Ebbgate |
|---|---|---|---|
| `agent`: chat | 2.9 (2.4–2.9) | 10.8 (10.2–11.9) | **7.6** (6.7–7.8) |
| The same on HTTP/2 | | | **7.2** (6.6–9.9) |
| `agent+keyed` | | | **8.6** (8.5–9.2) |
| `agent+completions` | | 27.5 (22.1–28.3) | 6.7 (5.8–7.1) |
| `agent+messages` | | 14.1 (10.8–15.3) | **8.3** (8.3–9.8) |
| `agent+responses` | | | **9.3** (8.4–9.4) |
| `agent+prefill` | | | **14.5** (12.6–14.8) |

On a faster host chat added 3.5 ms; only `agent+prefill` missed.
