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

That left moved answers outside the leases, and gave a forged resume their priority for 3 s. The second pass, below, deals with both.

## What is sent

A new long conversation used to leave with the first share, since it had no cache to lose. But it also has none to come back to. One that could not be read again in time now leaves with the last lever.
That changed nothing in the drills above, in which both levers were in full: the same answers were late on five seeds, and firm kW was the same on three.

We first held back *every* such prompt until all shorter ones were leaving. That was dropped before it was committed. The planner takes the lever to be linear, so on traffic of long single prompts a partial cut would have got nothing and then all.
The second pass found a way to keep it linear. Contexts still come home more slowly than other work, so some are away when shorter requests would do; those have a cache at home.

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

## Second pass

### Moved answers and leases

A lease is a share of new requests, so it is also that share of the answers that are running. A router can count those by itself, with nothing new in the plan.
We built four rules, and ran `receiver-loses-power`, shortened to 105 s, on four seeds. The lost site's clients go to the called site, whose own requests already fill its leases.

| Rule | Late | Refused |
|---|---|---|
| No bound | 51 | 45 |
| Moved answers stop at the lease, and new requests stay home while those hold it. Commit "Count moved answers against leases" | 125 | 444 |
| The same, up to all room that no other peer needs now. Two senders could count on that at once. Not committed | 51 | 275 |
| **Chosen.** They have priority within the lease. Past it they are still offered, and placed as new work | 51 | 26 |

So no site can *claim* room beyond its lease. But a lease is still no cap on what runs at a peer just after a failure, and new requests go on using their share meanwhile.

### Made-up resumes

There were two holes. The worse was open at all times: at a full site, a request that only said that it was a repeat went to a peer as a moved answer, with that priority. A forward now says that it is doubted.

For the 3 s after a peer's loss, we first tried giving no priority. When a site's clients all went to one other, 4 late answers in twelve seeds became 88.
A signed event id was not built. It needs a secret that sites share, and one honest id could be used many times.
Instead routers tell their peers each second how many answers each key has. Each router believes a key for twice what it had at one of the lost site's, and a key that had none for nothing.
A key that did run there can still spend its allowance on made-up answers. And a router hears only four of a peer's, so a key with very few answers may be missed, and placed as new work.

### Long prompts

The planner measures the share *L* of movable work whose prompts could not be read again in time. Short prompts get the draws from 0 to 1 - *L*, and those the rest. Any share of draws is then still that share of the work.

On a site with one prompt of 45,000 tokens a second, cut off from its peers late in a partial cut, 114 unavoidable gaps in sixteen runs became 55, and every cut stayed firm. In a lighter cut, 5 such prompts left in a minute, where 31 had.
It gains nothing in the deepest cuts, which send everything.

The three rows of the goal, at a scale of 0.04 on seed 11, were enough for these kW. "After" has this change and the strict bound above, but none of the later ones, which act only after faults.

| | Before | After |
|---|---|---|
| Ready | 257 / 284 / 331 | 258 / 284 / 331 |
| No readiness | 99 / 142 / 173 | 99 / 142 / 173 |
| Resold | 178 / 246 / 330 | 178 / 246 / 329 |

In the second row, "after" broke a promise that "before" kept: one site promised 39.3 kW for 30 s, and cut 44.1. The mix that stays at home does change, so we looked for a bias, by deepening a partial cut on the site above.
On twelve seeds the promise was out by -5 to +3% before, and -4 to +2% after. That points to chance, but the row was not run again.

### Late answers

| Cause | Fix | Gain |
|---|---|---|
| A lost site's answers arrive together, and short ones take the slack that long ones need | Short ones wait up to 40 ms, as in an overloaded pool | One site takes another's clients, 24 seeds: 54 late became 13, and runs with a needless refusal 12 became 1. Waits three times as long left 24 late |
| A lossy link has 8 quiet seconds by chance, and is used again | It must look sound for four times as long as it ever has in that suspension | Links that lose 3%, twelve seeds: two had late requests, and then none. That is weak evidence |

Simulated clients all notice a loss at the same instant. Real ones do not, so the first fix will gain less there.

### Result

| Short, unused seeds 701 to 900 | Before | After |
|---|---|---|
| **Passed** | 162 of 200 | 163 |
| Of those in which no site loses power | 133 of 146 | 133 |
| Late requests in all | 479 | 367 |
| Refused in all | 752 | 765 |
| A promise overtaken (F3) | 11 | 12 |
| Moved answers late (F1) | 5 | 4 |
| A request late that no fault had struck | 7 | 6 |
| A needless refusal | 2 | 0 |
| Other errors of status | 15 | 14 |

**Again the share that passes has not moved.** These seeds are easier than 501 to 600.

To see what the fleet adds, we ran seeds 701 to 800 with the same faults and calls, but every key held to its own site. **Sites alone pass 92 of 100, and the fleet 83.** With no loss of power it is 72 and 66 of 73.
Alone, nothing is late or refused, and all eight failures are of status. But such sites cut less, and a dead one's answers end in errors that are counted apart. The fleet saves them, and is scored on their gaps.

What is left:

- Five of the six with late bystanders have a lossy link. In three it had just come back, or its routers had just started, so pings had shown nothing yet (F5). A few seconds' trial would cure those, and delay every cut's return as long. It was not built.
- All four with late moved answers have a loss of power together with a second loss or a partition.
- Eleven of the 14 errors of status come with a loss of power, mostly F4. In each, the first error is too low.
- One is too high: 47.6 kW for 38.2. The site was cut off 1.3 s before its deadline, and its power rose by 40 kW in half a second. Status had followed by the end of that.
- In one, a step in a link's delay seems to have been taken for lost packets. The link was out of use for 8 s, and the promise too low.
- About 80 requests still wait needlessly for a minute after the restart in `receiver-loses-power`. The same site, restarted alone, has no backlog. The cause was not found.

### Wrong guesses

- **That a strict bound cost nothing.** On 100 schedules of Short it even cut 178 late requests to 128, and we kept it. Only the shipped scenario, with full leases, showed its harm.
- **That the count of keys had caused that harm,** by missing answers at a site of 40 routers. Without it no fewer were late.

## Third pass

### How much may be away

The test case is a site with long answers, of which 700 are away when it loses its peers.

| Bound | Late, with one peer | With two, lost together | The ready row at 0.05, which needs 279 / 345 / 412 kW |
|---|---|---|---|
| None | 400 to 465 | About 420 | |
| What the site alone can read again. Commit "Send away no more than the site could take back from all its peers" | | 0, in a stricter draft | 292 / 313 / **340** |
| **Chosen:** at each peer, what the site and its other peers can | 0 | About 400 | 312 / 359 / 417 |

Larkspur's deep cut keeps about 3.1 million tokens away from a site that can read 2.3 million in time. So the goal and safety against the loss of all peers cannot both be had.
The chosen bound is the rule that a site already keeps for its largest machine. With one peer it took the test case's cut from 53 kW to 39.

Never sending an uncached context that is too long to read again gave 308 / 351 / **408** kW, which misses the goal. It was one line, and was not committed. Such contexts still leave last.

### What is unavoidable, and what is ours

In `receiver-loses-power` every unavoidable gap is of the dead site's own clients, so no rule about sending could help. Nearly all its other late answers have 18,000 to 29,000 tokens.
Those are late because a client takes 1.2 s to notice the loss, where the scorer allows 0.65. On eight hard schedules of Short, noticing in 0.65 s left 14 late of 302.
That is the largest gain left. It was not taken, since a client that wrongly leaves a site runs its request twice.

### Mechanisms that were found

| Cause | Fix | Gain, on the seeds that showed it |
|---|---|---|
| A peer at a third of its capacity declined 440 of 500 answers that came in one instant, and was never asked again | A full peer is asked again after 0.15 s, and lets the answer queue | Two schedules: 164 late became 3 |
| A called site's answers left a dead peer for its neighbour, just before the dead site's clients got there | A site takes no guests for 3 s after it loses a neighbour | Two schedules: 36 late and 81 displaced became none |
| The arrival of a lost site's clients was taken for noise. The survivor then stayed 7% under its limit, and sent work into another site's baseline | Forecasts that span a peer's loss are not checked | `drawn_in` on 3 of 200 fresh schedules, then none |
| A link that came back was used at its first ping | It is on trial for 3 s | Back with 3% loss, 20 seeds: 45 late became 4. With 1 s, 31 |
| A step in delay looked like two lost packets | Three like round trips are no stall | Two schedules pass |
| Time kept for a cache miss turned long answers from their caches | Moved answers keep none | Four seeds: 17 late became 2 |

Two were the lab's own errors. The needless waits after a restart were scored against the restarted site's room, while its clients were queued at a called site. And virtual gates expected a cache hit for a lone request that virtual engines could not give.

### Result

"After" also has the same day's other changes.

| | Short, unused seeds 3001 to 3200: before | After | Agents, unused seeds 401 to 430: before | After |
|---|---|---|---|---|
| **Passed** | 164 of 200 | 168 | 14 of 30 | 13 |
| Would pass but for `promise_overtaken` | 171 | 175 | 17 | 16 |
| Late requests in all | 545 | 529 | 457 | 724 |
| Refused in all | 958 | 952 | 1,248 | 1,448 |
| Schedules with `displaced_by_guests` | 3 | 0 | 3 | 2 |
| `over_lease` or `drawn_in` | 3 | 0 | 1 | 0 |
| Late, with a loss of power (F1) | 6 | 7 | 9 | 10 |
| Late, with none | 1 | 1 | 2 | 2 |
| An unavoidable gap (F2) | 0 | 0 | 9 | 10 |
| A needless refusal | 1 | 1 | 5 | 4 |
| A promise overtaken (F3) | 7 | 7 | 7 | 7 |
| Wrong status at a site that had lost power (mostly F4) | 10 | 9 | 2 | 3 |
| Other wrong status | 10 | 9 | 3 | 2 |

**A third time, the share that passes has not moved,** and with agents more are late. Most of that rise is [the bound on moved answers](enforcing-a-lease.md#moved-answers).
F4 seemed to need a record of power that outlives the whole site, but [had another cause](leaving-a-lost-site.md#the-real-cause).

## A long prompt came home last

A change to grants, which had nothing to do with it, made one first token 0.65 s late in `TestAnswersOfUnevenLengthsAllComeBackInTime`. It was a prompt of 14,000 tokens, forwarded 0.16 s after the links had been cut.
A forward waited for its verdict for a quarter of its first token's time, and took no notice of the link's silence. So the longer the prompt, the later it came home. This one came after 1.1 s, when 470 moved answers had filled every instance.

A forward now has the same patience with a silent link as a stream with that context. On 24 new seeds of that scenario, late requests went from 1 to 0, and refusals from 282 to 288. So few events show little; the trace is the evidence.
A shorter time for the verdict would also have done, and was not built: long conversations need that time to wait for their caches at the peer.

## The rules in detail, as of 0.6.0

| If | Then |
|---|---|
| An engine fails at the peer | The answer moves there, or is handed back |
| The peer dies, or its link is silent for 0.4 to 1 s | The answer moves to another peer, or home. The longest go first, to any instance that still caches their earlier turns |
| A moved answer finds no room at home | It goes to any peer that its key allows, even with no cut, within that lease's reserve. It goes before new requests there |
| A whole site is lost, and its clients resume here | For 3 s their answers go before new requests, up to about twice as many as each key had there. Any others wait for room, and are placed as new work |
| The peer stops a router | That router takes no more, and finishes what it has |
| A link loses packets, or its round trip is over 40% of a class's `first_s` | It gets no new requests. After losses that lasts 8 s, or up to 64 s if they keep coming back. A link that comes back is watched for 3 s first |
| One of the peer's routers stalls repeatedly | Only the links to that router are suspended, for the same times |
