# Where the time goes in 0.7.0

The main job at full size, on separate machines: bde3bdcb at clock scale 1, with 1,000 gates and 40 routers. The accelerators are simulated. These runs were made
before any of 0.8.0's work, to choose what to speed up. **None of the five passed.** The build had extra log lines to time a command, and times are corrected for the hosts' clock offsets.

| Run | Scenario | Machines, cores |
|---|---|---|
| A | Larkspur's peak with a cut of 1,200 kW, then the loss of the leader, the busiest router and a rack | 60, 464 |
| A2 | The same, with a machine for each router | 94, 600 |
| B | One busy unit of the fleet, at 6,050 requests a second, with the same cut and faults | 68, 528 |
| B2 | The same, losing only the leader | 94, 600 |
| C | That unit with no command, and load rising to 15,800 a second | 120, 736 |

The machines were virtual, and their hosts took 8 to 28% of their time. Round trips were 2 ms when idle, and 4 to 17 under load.

## Beside the limit

The limit is the `floor` policy in virtual time, which admits nothing after the command. No router can beat it, since running answers must end by themselves.
Each time runs from the command's first sending until true power stays down by 90% of the cut.

| Seconds to 90% | Limit | Virtual time | Separate machines | Over the limit |
|---|---|---|---|---|
| Larkspur | 4.2 | 4.9 | 5.3 | 1.3 times |
| The busy unit | 4.3 | 6.8 | 7.3 at first, and then lost | 1.7 times |

| kW | Offer | Mean cut from 30 s | Least |
|---|---|---|---|
| A; A2; virtual time | 1,521; 1,539; 1,596 | 1,351; 1,216; 1,215 | 1,288; 1,205; 1,200 |
| B; B2; B in virtual time | 1,314; 1,293; 1,549 | **740**; 1,181; 1,209 | **274**; 1,048; 1,104 |

## The phases of a command

| From sending: half / 90% / last | A | A2 | B | B2 |
|---|---|---|---|---|
| Durable, ms | 37 | 20 | 14 | 45 |
| Acknowledged, ms | 66 | 34 | 26 | 62 |
| Plan at the routers, ms | 63 / 67 / 72 | 45 / 67 / 114 | 42 / 48 / 54 | 72 / 88 / 96 |
| Plan at the gates, ms | 64 / 73 / 230 | 53 / 76 / 103 | 40 / 48 / 85 | 76 / 87 / 141 |
| Closed large instances empty, s | 5.7 / 13.0 / 17.3 | 5.7 / 12.9 / 17.3 | 4.2 / 7.5 / 36.6 | 4.0 / 7.1 / 28.3 |
| Closed small instances empty, s | 1.8 / 4.3 / 6.2 | 1.9 / 4.2 / 6.1 | 2.5 / 5.2 / 7.6 | 2.6 / 5.1 / 7.5 |
| Power down by 50 / 90 / 100% of the cut, s | 2.7 / 5.3 / 6.6 | 2.6 / 5.3 / 8.9 | 3.8 / 7.3 / 9.3 | 3.9 / 7.3 / 9.8 |
| The next leader's plan at the gates, ms from the kill | 443 / 452 / 482 | 948 / 986 / 1,007 | 403 / 415 / 553 | 443 / 453 / 493 |
| Closed instances that took no more work | 97% | 97% | 70% | 65% |

## The phases of a request

| Typical / slowest 1%, ms | A, large, before the cut | A, large, in it | A, small, in it | B, large, in it | B, small, in it |
|---|---|---|---|---|---|
| Between client and router | 8 / 86 | 9 / 96 | 9 / 122 | 9 / 78 | 9 / 84 |
| Finding room at a gate | 7 / 139 | 5 / 53 | 5 / 57 | 9 / 133 | 8 / 69 |
| From the commit to the first token | 180 / 559 | 135 / 504 | 43 / 171 | 218 / 1,038 | 74 / 309 |
| The whole wait for the first token | 213 / 603 | 163 / 541 | 67 / 252 | 246 / 1,206 | 104 / 405 |
| The same in virtual time | 134 / 405 | 124 / 511 | 34 / 142 | 185 / 1,032 | 47 / 286 |

## What the machines did until 90%

This is A2. The kernel's share includes sending.

| Machines of | Computing | Kernel and interrupts | Disk | Taken by the host | Waiting |
|---|---|---|---|---|---|
| Controllers | 7% | 13% | 0.1% | 14% | 65% |
| Routers | 8% | 26% | 0% | 11% | 55% |
| Gates and simulators | 13% | 18% | 0.1% | 13% | 57% |
| Load | 9% | 25% | 0% | 20% | 47% |

The command itself takes 2% of Larkspur's 5.3 s. For the other 98%, the site waits for answers that were already running.

## Why the last were last

- **Instances** had more work. At Larkspur each of the last held an answer of about 1,000 tokens that began within 2.3 s of the command. In B they held 2,000 to 3,800.
- **Gates** were on a slower machine. A2's last were on one whose host took 4.6 cores in that second. A's gate at 230 ms is not explained.
- **Late requests** nearly all met a stalled machine: 90 to 100% of them, against 6 to 15% of punctual ones. So these runs cannot judge the promise of latency.

## What that chose

Machines mostly waited, and the command's path is already within a few percent of the whole. So the work is in how nodes coordinate, and not in their CPU.

1. **Finding room.** In B, placing slowed from 8 to 32 ms, proposals rose from 1.6 to 4.7 a request, and empty instances woke five times as often. That took the cut from 1,189 kW to 274.
   In C the same search gave way first, near 13,000 requests a second, while the busiest router used only 1.3 cores.
2. **Overload.** Under it, 852 of 915 late requests had tried another router first, and had spent most of their time before they were accepted.
3. **The drill cannot give this table by itself.** It lacks when a command became durable, when each node got its plan, and each host's stalls.
