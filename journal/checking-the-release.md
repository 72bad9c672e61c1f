# Checking the release, with its features mixed

Each feature of 0.6.0 had been checked alone. This check ran them together on real processes, and judged them from the records of clients, engines and the simulated meter. All power is from simulated accelerators.

## The method

The recorder grew from [the fleet's](checking-the-fleet.md). It uses the project only to lay out and start processes. Its clients and its checker were written from the docs.
A record has two or three sites, 50 ms apart. Each has three controllers, three routers, three to six machines, and a feed that carries half of those. All gates and routers enrol with join tokens.
One that is stopped, killed or frozen comes back with a new name and an empty disk, and a gate with a new address too.

Clients use chat, Responses and Messages, streamed or not, with and without tools. A quarter of the calls may wait, and half come from a gateway's tenants, with all three residencies.
Two thirds have a caller's own key. They hang up and resume, leave while they wait, come in pairs, and repeat up to 40 s later. Eight tenants use the text of each key, and some pairs of tenants send the same key, body and `cache_salt`.

Eleven breaches were planted in one record, and the checker found each: a missing token, a second answer, an unfinished one, another tenant's answer, another tenant's cache, a forbidden site, the wrong pool,
a refused request that had started, a late token, a cut that was stated too high, and memory that a router kept.

| Records | What was mixed |
|---|---|
| 1 | A cut that sends keyed jobs to groups of four under a feed's ceiling, while 11 pods are replaced |
| 1 | The same with prefill workers at both sites, while their machines are replaced |
| 1 | A canary at both sites, while every gate, router and controller is stopped in turn |
| 3 | Three sites: area calls, `save`, a canary and conversations. A leader dies at the call, a called site is cut off across its start and its end, the receiver is called too, the receiver and a sender lose power, and links are slow or lossy |
| 1 | A surge, a lost quorum and paused nodes, on a site of three machines |
| 1 | No meter, while machines leave and are replaced in a cut. Then 200 s of rest |
| 4 | Overloads of both sites in a cut, with waits of 20 to 40 s |
| 3 | A surge at a quiet site, under a feed's ceiling or `limit_kw` |
| 1 | 250 requests a second, nearly all of them jobs that wait |

## The promises

These 16 records had 53,290 calls. 16,051 ran at another site, 1,760 of them with a caller's key and after a wait.

| Promise | The records |
|---|---|
| Every token once and in order, from the right model, with the right `usage` | No breach |
| One answer for each key, and no work for a refused request | No breach |
| An accepted request ends whole | Yes, within the stated limits: a client that does not resume dies with its router, and callers' keys need their site and its quorum |
| A key's text dies only with its gate | Repeats failed only after their gate, or a gate that may have taken over its answers, was killed. None failed when all 12 gates were stopped in turn |
| Nothing runs where its key forbids, and `never_downgrade` holds | No breach. Only engines' records were read, not the links between sites |
| A tenant gets no other's answer or salted cache. Logs have no prompts | No breach |
| A revision gets its weight, and no answer moves between revisions | 24 to 26% for a weight of 25%, at each site. No move |
| Accepted requests are on time | None was late away from a fault, but in one overload whose host stalled 52 times. That had 320. The same overload on seven cores had none |
| No gap over 3 s after a fault | At most 2.2 s. The exceptions are stated limits: clients that stayed on a paused router, and the ends of callers' keys while there was no quorum |
| A command is durable, and a shortfall is reported in 10 s | No breach |
| Status does not overstate a cut | One reading was flagged: 0.7 kW for a true 0.1, on a site of 22 kW, while status said `short`. Its neighbours erred as much the other way |
| A report claims no more than is true | At most 0.1 kW over |
| A feed keeps its ceiling, or status says that it does not | Status always did. But see the first fix |
| A job waits for as long as it may | No breach in the records. But see the second fix |
| All room is given back | Routers' budgets, gates' places, tenants' caps and engines' KV memory all came back whole. Each role's most goroutines and open files ended at most five over their start. After 200 s gates kept no text |

The checker itself was wrong twice. It compared status with the mean power of the last second, which lags in a fast fall, and so saw two overstated cuts. And it did not know that a stopping gate passes its answers to another, which may then be killed.

## A quiet site did not keep a feed's ceiling

`TestKeyedJobsRunAtAPeerWithGroupsUnderACeilingWhilePodsAreReplaced` found this on its first run, because its receiver has no traffic of its own. Every record until then had set its ceiling on a busy site.

The planner caps enough instances that the rest could all be busy within the ceiling. But it priced an instance at the mean power of those that were open. At a quiet site that is idle power, so it capped none, and the first traffic woke them all.
The feed then stayed over its ceiling until those answers had ended. A spare site that takes guests is just such a site.

| Peak of the feed | Before | After |
|---|---|---|
| 100 instances with no noise, from idle, under 36.8 kW | 86.8 kW | Under the ceiling |
| Real processes, from 1 to 30 requests a second | 114% of the ceiling | 92% |

An open instance now costs at least the power of one request. That has a price on a busy site, whose small pool draws only 73 to 87% of that. These are `limits/feeds` at a tenth of its size, on seeds 1 to 4, under a ceiling of 121.5 kW.

| An open instance is priced at | The feed's mean, kW | The same, started with no controller | The site before the command |
|---|---|---|---|
| Its mean, as before | 117.6 to 118.2 | 116.9 to 118.1 | 653 to 656 |
| One request or more ("Price every open instance on a feed as busy") | 116.6 to 118.2 | 114.2 to 115.7 | 646 to 652 |
| **That, but its mean in the caps that routers start alone** | 116.9 to 118.3 | 117.4 to 118.8 | 645 to 648 |

With no controller, nobody can lift a needless cap, and the docs already say that nothing follows a change in traffic then. A site with standing ceilings now draws about 1% less between cuts, so its offer is probably a little lower. That was not measured.
The site's own `limit_kw` held through the same surge.

## A job that a peer declined stopped waiting

This was found by reading, and shown by tests. No record met it, not even two overloads that were made for it.
A job with a caller's key claims that key before it is forwarded. When the peer declined, the claim was released, but the request still counted it, and a request with a claim cannot be queued.
So if its own site was full too, a job that could wait for an hour got a 429 at once. A job with any key also remembered that peer as failed, and did not ask it again when its time ran out. Both memories are now cleared.

After both fixes three more records passed: pods replaced beside workers and a canary, the fleet's faults, and the quiet site.

## One job ran twice with no fault

`connect` took its router for silent 7.5 s into a wait, just as the job had started at a peer, and repeated it. The first run was stopped after 58 ms, and the client got one whole answer.
No other request seems to have been left then. The time fits two causes: the end of the job's wait, and the kernel's probes, which begin at 1.5 s and are given 6 s.
A build that names the cause then ran over 9,000 such waits, and none was left.

Reading found no race at the end of a wait, but one in the probes. The time says that exactly one was answered, at 1.5 s. Go's `SetKeepAliveConfig` sets the idle time and then the interval, in two system calls.
On a connection that is already idle, the first makes a probe due at once. If it leaves before the second call, the next is timed by the old interval of 15 s. So the thread only has to lose its CPU between them.

| Try | Result |
|---|---|
| 15,000 idle connections, set with no pause | None went unprobed, so repeats alone would not have found it |
| A pause of 50 ms between the two calls, on a real socket | The client left a healthy router as silent, and repeated its request |
| **The same, with the interval set first** | It stayed |
| A wrong guess: a peer that only sends data, as under HTTP/2, suppresses probes and so seems silent | The kernel counted it as heard |

The test is the case `halting` of `TestAnUnstreamedRequestLeavesItsConnectionOnlyIfThatIsLost`. The record cannot prove that this was its cause, but the time and the symptom fit. A router that hails a client uses the same function.

## A second check, after the last changes

A new recorder and checker were written from the docs, for what the first check had little of: embeddings of 1 to 2,048 inputs, short unstreamed requests, prompts of up to 440 KB beside prefill workers, reasoning and two choices. Two thirds of the calls went through `connect`.
Its engines were changed to derive each vector, of up to 4,096 dimensions, from a hash of its input. Eighteen breaches were planted in one record, and it found each.

| Sites | What was mixed |
|---|---|
| 1 | Up to 120 short requests and embeddings a second: with no fault, with engines that reset connections, and while pods fail |
| 2 | Keyed jobs sent to groups under a feed's ceiling, while pods are stopped, killed, frozen or paused. The same with prefill workers. An overload. Eight gates replaced in 40 s |
| 3 | Area calls. A leader dies at the call, the receiver loses power and is then called too, a called site is cut off across its start and end, links are slow or lossy, the site that took the call loses power, and a site loses every controller |

There were 50 records on six builds, with 271,319 calls and 1,351,240 vectors. 46,693 calls ran at another site, 5,891 of them with a caller's key and after a wait. Twelve records were of the last build, `7f275a9f`, and had no breach but one late batch.
**No record had a wrong token, vector or `usage`, a second answer for a key, another tenant's answer, a misplaced request, work for a refused one, a lost command or room that was kept.**
Gaps passed 3 s only within the stated limits: one context of 110,000 tokens, and callers' keys with no quorum.

| Found | Now |
|---|---|
| Once more gates had been replaced in a minute than were alive, every router took itself for an island, and keyed requests ended in `answer_interrupted` | [Fixed](slow-island.md#dead-gates-are-no-island). A record made for it lost 14 calls before, and none in three runs after |
| A cut 40 s after a site's start had a baseline of 57.1 kW, where the truth was 53.9. So status and the report overstated it by 3 kW throughout | [Fixed](meter-as-witness.md#a-level-that-was-not-yet-fixed-moved-the-baseline). Only one record showed it, so the proof is its unit test |
| The docs called `delivered_kw` the lesser of two figures, but it can be above both | The docs were corrected |
| 11 of 14,901 readings of status put a small, bursty site's cut over 10% too high, by at most 1.9 kW. Three came just after a loss of power | [A lead](open-leads.md#seen-once-or-not-traced) |
| Two batches of 2,048 embeddings that ran at a peer were 0.1 s late | The same |

The check was corrected along the way. Its first two records reused keys by mistake, and rightly got 422. It first held status to a tenth of the command, and then to a tenth of the true cut, which these small sites make two or three times as deep. That dropped six readings.
It also stopped judging a baseline whose window reaches back before the traffic or into a loss of power, and allowed the others 2.5% in place of 2%. `shedding` after 10 s now counts only if the true cut is under 90%.

The README's commands, both demos, and the steps that join two sites and call an area all worked as written. Only `--dir` with a fleet's top directory gave a misleading error, which now names the sites. On three cores that it shared with a record, the fleet's demo suspended its links, sent nothing away and said so.

## What is left

Nothing here ran on real engines or at a large size. The second check had no TLS or HTTP/2 from clients, no canaries and no conversations.
