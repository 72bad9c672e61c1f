# Taking work back

Figures are from virtual time on simulated accelerators, with four sites at a scale of 0.04, of which one is called.

## The problem

Only 3 of 12 random fault schedules of `fleet/hold` kept every promise. Nothing was lost, but gaps reached 18.9 s, and nobody knew why.

A run took 60 to 95 CPU-seconds, so we first made two cheaper fleets. **Agents** is `fleet/hold` with 6 routers a site, no waiting work, and a call at 120 s for 65 s in a run of 200 s. It takes 20 CPU-seconds.
**Short** is `fleet/short-contexts`, which takes 3. What fails in the second cannot be blamed on a long context.

## What physics allows

A large instance reads about 12,500 tokens a second, and an answer may pause for 3 s.

| Failure | Noticed after | Longest context that an idle instance can read in the rest |
|---|---|---|
| A link or a peer falls silent | 0.4 s at the soonest, since one lost packet stalls a link for 0.3 s | 32,000 |
| The client's own site loses power | 1.2 s, by the client's probes | 22,000 |

The same figures bound what *each instance* can take in all, and one with running answers takes far less. An agent's turn averages 62,000 tokens, which is 5 s.
A site at this scale runs about ten at any time, so its loss of power always makes some late, wherever they go. Only a second copy of the KV memory could help.
`receiver-loses-power` therefore cannot pass on this traffic.

We considered keeping room at home for all that is away. A called site already has it: its instances are idle, and 70 of them can read about 2 million tokens in time.
The 600 to 700 answers that were away nearly always fitted. They were late because of their order. A bound on the tokens that are away was not built; it would lower the cut of a site with long answers (known issue F1).

## Causes, and what each fix gained

Each line was measured on top of those above it, on the seeds that were used to find it.

| Cause | Fix | Gain |
|---|---|---|
| A dead site's clients all go to the nearest site, where answers waited for room while other sites had it. And an answer that left the first silent link tried another that was as dead | A moved answer with no room at home uses any lease that stands. A link that has missed its last pings gets nothing | Agents, 40 schedules: 1,460 late became 885 |
| A resumed answer was placed by a first token's time, so a long one waited a second for a better instance. A lossy link looked sound as soon as it was idle | It is due by the recovery gap. Each suspension is longer than the last | Short, 60 schedules: 115 late became 57 |
| An agent's turn came home and was read whole, although its earlier turns were still cached there | It asks that instance first | Agents, six seeds of a called site that is cut off: 40 late became 14, and 648 refused 408 |
| All answers but the very longest left a silent link together, after 1.1 s. Short ones took every instance that could have read 10,000 tokens | Each waits a third of the time that it can spare | The same: 14 late became 9, all over 29,000 tokens |
| A resumed answer is only its client's word, so gates gave it no priority | A peer that has fallen silent in the last 3 s bears that word out | With the line above and overflow to peers: on Short, 57 late became 8 |
| A receiver's own requests were late. As a last resort, a gate chances that the prompts ahead are no longer than they seem | It chances nothing behind a moved answer | On four schedules that had shown it, one still did |
| The instance with the cache was often busy for a moment, and the answer then went elsewhere | It asks again while there is time | Eight seeds of a site with many agents: 62 long answers late became 7, of 108 |
| Near its target, status changed state several times a second | A shortfall lasts 3 s, unless the whole cut is back. One that is back is not short again for 0.7 s | A cut that hovers at its target had 30 shortfalls in 90 s, most under half a second. It now goes from `shedding` back to `short` 8 times |

Not measured alone: a context that can only just be read leaves after 0.4 s, and the forecast is renewed as soon as a peer comes or goes.

Moved answers are not counted against a lease, since they are one burst and cannot be refused. The receiver must grant the sender some room, and its gates have the last word.
For 3 s after a peer fails, a forged resume also gets their priority, within twice its key's cap.

## What is sent

A new long conversation used to leave with the first share, since it had no cache to lose. But it also has none to come back to. One that could not be read again in time now leaves with the last lever.
That changed nothing in the drills above, in which both levers were in full: the same answers were late on five seeds, and firm kW was the same on three.

We first held back *every* such prompt until all shorter ones were leaving. That was dropped before it was committed. The planner takes the lever to be linear, so on traffic of long single prompts a partial cut would have got nothing and then all.
So a long prompt that is no conversation still leaves in proportion. And contexts still come home more slowly than other work, so some are away when shorter requests would do; those have a cache at home.

## Result

Schedules that kept every promise, on seeds that no fix was made for. "After" also has the same day's other changes, such as overflow to peers. A schedule can fail in several ways.

| | Short, seeds 501 to 600: before | After | Agents, seeds 101 to 130: before | After |
|---|---|---|---|---|
| **Passed** | 68 of 100 | 70 | 10 of 30 | 12 |
| Late requests in all | 873 | 122 | 3,283 | 1,693 |
| Refused in all | 807 | 607 | 1,915 | 2,582 |
| An unavoidable gap (F2) | 0 | 0 | 14 | 11 |
| A wrong promise, where a fault or a call began or ended between 9.4 and 30 s (F3) | 12 | 13 | 5 | 4 |
| Other moved answers late (F1, F2) | 13 | 8 | 11 | 12 |
| A request late that no fault had struck | 2 | 2 | 3 | 3 |
| A needless refusal | 3 | 2 | 8 | 6 |
| Other errors of status | 8 | 7 | 7 | 5 |
| Lost, doubled, misrouted or out of place | 0 | 0 | 0 | 0 |

Agents was run while the first suspension was still 2 s, and both before the last change against flapping. With waiting work, 11 of 16 of its schedules passed.

So far fewer requests are late, but **the share of schedules that pass has hardly moved**, and is well under a single site's. One late request fails a schedule, and about a third of the schedules take a whole site's power.
Without F3, Short would pass 82. The eight that still have late moved answers all lose a site, and five of them lose two or more. Those that lose one have two to six late, by under half a second.

Of the shipped scenarios, `leaders-die` and `receiver-is-called` passed on three seeds of three, and `slow-links` on four of four. `called-site-cut-off` passed on one of four:
two had one to three unavoidable gaps, and two a promise just over 10% out, as small sites do. On the first seed of `receiver-loses-power`, 210 late answers became 14. It also has needless waits just after the restart.

## Wrong guesses

- **That the gaps showed a lack of room.** Most came from order, and from a deadline meant for new requests.
- **That a lossy link could be tried again after 2 s.** So few pings seldom lose a packet, and 6 of 45 schedules with loss had late requests. With 8 s none had.
- **That a shortfall could outlast the return of the whole cut by a moment.** Status then said `short` beside a full `delivered_kw`, which an older test rightly forbids.
- **That the ordering test tested anything.** At its first load it passed without the fix.
- **That one link for all routers hid bugs.** Single routers and controllers now lose their peers when they are cut off, and the site that took an area's call can lose power. No new failure showed.
