# A fleet in virtual time

Eight sites at full size took 0.5.0 2.4 CPU-hours, 51 GB of memory and 29 GB of history, run one at a time and with no way to exchange work. Sending work between sites needs them in one run, which must still replay from a seed.

## Keeping sites in step

| Option | Why, or why not |
|---|---|
| One agenda for all sites | Simplest, but a full-size run would take hours on one core |
| All sites stop together every 2.5 ms, the least one-way time | 360,000 stops of all eight in a run, though most pairs are 17 to 35 ms apart |
| Run ahead and roll back | The shipped decision code has no way to undo |
| Each site may run ahead of each other by their one-way time | Built. Messages are taken in order of arrival, sender and sending, and after the site's own events of that instant |

Histories are the same to the byte on one core and on four, and a fleet of one site draws exactly what that site does alone.

Keeping in step is not free. Locks and wakeups were under 2% of the profile, yet a run took about a quarter more CPU than with round trips of 2 s, which need next to no turns. A drill waits for memory, and we think that each turn loses the processor's cache.
These are CPU seconds on three cores of a busy machine, with the runs of a row alternated. The same binary varied by 60% with the machine's load, so only large differences mean anything.

| Tried | With | Without | Kept |
|---|---|---|---|
| Locking each site to its thread (three sites) | 57, 43, 60 | 43, 35, 48 | no |
| Yielding a thousand times before sleeping (three sites) | 55, 47, 52, in 18 to 22 s | 41, 39, 38, in 22 to 25 s | no |
| The nearest sites share a thread when cores are few (eight sites) | 59, 50, 44 | 66, 66, 42 | yes |
| Round trips of 2 s, for comparison | 49, 37, 34 | 59, 50, 44 | |

A site could also promise to send nothing for a while, which would remove the cost while sites run side by side. That was not built, since the promise would end as soon as sites forward requests.

## Cost

The profile is flat, and most of it is the shipped decision code. None of these changes a result.

| Change | Gains by itself |
|---|---|
| No history for a fleet unless asked for, since the seed can write it again | All of 29 GB |
| Engines' cache blocks held by position, and neighbouring nameless ones joined | A site's peak memory from 1.47 to 1.27 GB, and no CPU. Its history was the same to the byte |
| A gate's idle contexts in a slice, not a linked list | That walk went from 13% of a fleet's CPU to 5%, on different traffic. One site took 11.6, 12.7 and 11.1 s against 13.6, 12.6 and 17.7, with the same history. Real gates gain too |
| Collecting garbage at 100%, not 200% | By arithmetic a third of the memory, for about 6% more CPU |
| Huge pages, by marking one large allocation and freeing it | 59 and 56 s against 65 and 71. A single site turned this down for 10% ([virtual-time](virtual-time.md)), but a fleet's heap is ten times the size |

Together, on eight sites at a twentieth of the size for 400 s, alternated with 0.5.0 running them apart:

| | 0.5.0 | Now |
|---|---|---|
| CPU, s | 124, 126, 74 | 127, 117, 120 |
| Peak memory, GB | 3.4 to 3.5, summed | 1.4 to 1.5 |
| Files, MB | 553 | 1 |

So memory and history fell, and **CPU did not**: keeping in step costs at least what the changes save. At a fifth of the size, for 900 s, one run took 19 CPU-minutes and 6.0 GB. Full size was not run.
What is left is in the product: gates' reports (19%), the planner's step (15%, of which a third rebuilds the table of lengths), and admission.

Work that can wait then added up to an hour of idle sites draining a backlog. `--skip-backlog` leaves that out: at a twentieth, 532 CPU-seconds became 320 on three cores and 291 on one, each a single run, with the same power files.
At a fifth 4.3 GB is live, of which gates' pictures of their caches have 1.2, waiting requests 1.3 and the engines 0.9. Nothing there was cheap to shrink.

## Does it agree with separate runs?

These are kW for a southern site, as the mean of three at a fifth of the size, on one seed, scaled up. Each cell is firm, at 60 s and at 300 s. Nothing is sent away and nothing waits.

| Variant | 0.5.0, sites apart | The fleet, on the same workload | The built-in `fleet` |
|---|---|---|---|
| Ready | 7,430: 1,390 / 1,420 / 1,570 | 7,433: 1,391 / 1,441 / 1,537 | 7,397: 1,386 / 1,399 / 1,554 |
| Save | 6,180: 213 / 325 / 334 | 6,183: 281 / 345 / 309 | 6,061: 17 / 104 / 217 |
| Resold | 7,410: 955 / 1,140 / 2,030 | 7,407: 905 / 1,111 / 2,017 | 7,410: 689 / 1,156 / 2,129 |

The built-in scenario has only the tables that ship: one ten-minute window of measured clients, and Mooncake's lengths. Its rates, and the assumed lengths of batch jobs and agents, were set from the means of the workload above, and not tuned to these cuts.
It agrees where sites are ready. It is harder where they save, and at 10 s where traffic is resold. We did not find out why. Its power under `save` swings by about as much as the cut, so judge those goals on a trace too.

## Clients of a site that loses power

They notice after 1.2 s of silence, as they would a hung router, and go to the nearest site that they may use. Sites that are equally near share them, and a client that is refused tries the next.
A dead site draws idle power, as a killed machine always has. Zero would be more like life, but would hand a called site a free cut.

## What the first random schedules found

Sixty schedules on four sites, each a twentieth of Larkspur, lost, doubled and misplaced nothing. Seven broke a promise, all after a site lost power:

- In three, a command reached a site that was dark or had just come back, and status then gave a cut that was not there.
- In one, a called site took its neighbour's clients just before the deadline, and status still said `holding`.
- In three, answers that moved waited over 3 s, since all of a site's contexts arrive at its neighbour at once.

One fault was the schedule's own. A loss of power that outlasted the run left a command unacknowledged, so power now comes back before the end.
