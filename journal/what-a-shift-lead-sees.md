# What a shift lead sees

## Lateness is counted at the routers

**The problem.** With a router paused for 2 s in every 3, every first token took 2.1 s, and the dashboard said "none late". Status took latency from the gates, and a gate's clock starts when a proposal reaches it.
Routers already judged each answer from when its bytes reached their host, but only settlement and one metric used that. So there were two counts of lateness, and the page showed the wrong one.

**Options.** These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Pass the router's wait to the gate in the proposal | It misses a pause in mid-answer, and any delay on the way back |
| Show the larger of the two counts | It keeps two sources, and the quantiles would still be the gates' |
| Routers report each class's answers, and status reads nothing else | Kept |

A router's report has two floats for each answer that ended, which at Larkspur is about 12 answers a report. Answers that moved count toward lateness but give no timing. At first those that were held back gave none either, and a site whose clients do not stream then showed no latency at all. They now give their whole time over their tokens, if they have more than 16.
An answer now counts when it ends in any way. Before, a client that gave up on a late answer took it out of the count, so the worst spells looked best.

The planner still steers by the gates' timings. It needs the engines' pace, and a slow router must not make it wake instances.

**What it misses.** A client that leaves before its first token is not counted. Nor is one whose router dies before it reports.

**A mistake.** The first version read the router's tally before it checked that the request had begun, and so panicked in virtual time on a request that reached no router. The random fault schedules found it.

## The least offer

A commitment is met or missed at the worst moment, so status gives the lowest offer of the last day. It keeps one low for each quarter of an hour, and these travel in the leader's handover.
The ledger would keep them through a long outage too, but a figure for display does not earn a stored format. `over_s` says how much of the day is known.

The plain minimum of `available_kw` would be 0 on any day with an election, and on any site's first day. So a site's first 3 minutes are left out, as the scorer leaves them out, and a time in which no call could be taken counts as 0 only once it has outlasted a cut's 10 s.
