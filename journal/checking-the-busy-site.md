# Checking waiting work, busy pools and tenants' signals from outside

All figures are from simulated accelerators. Each record on real processes is one run.

## The method

These features were used as the docs describe them, together and under faults. A throwaway client spoke plain HTTP in four APIs, streamed and not, straight to routers and through `connect`.
Its checker shared no code with the product, and compared what clients got with the engines' logs: every token once and in order, one answer for a key, no start of a request that was refused
or had left, no second run without a fault, and deadlines. What it found became the tests named below. Embeddings, HTTP/2 and balancers were not tried.

| Record | Requests | Result |
|---|---|---|
| 16 instances with `save`, a feed's ceiling and a 90 s cut. One router is killed, one stopped and one frozen, and the leader is killed | 6,575 | **16 keys got two different answers.** A removed API key's 10 waiting requests all ran |
| The same, after the fixes | 6,550 | No breach, and status never had the feed over its ceiling once it was met. About 1,100 were still waiting when the record ended |
| 10 repeats, each 1,600 requests behind its first try | 1,648 | **None got its key's answer.** After the fix all did |
| A cut of 320 s, and a router of 512 MiB that one key floods | 4,158 | That key got about 440 places, and another key then got all 100 that it asked for. No sample of the router was over 112 MB. **8 streams with logprobs filled their key's other memory** |
| Every controller down for 67 s of a cut, and a router frozen in the release | 535 | All 230 that waited got one answer, and none started in the cut |
| Conversations on 100 system prompts and 8 instances, with up to 5% refused. Engines and gates die, restart empty, hang and freeze: 13 faults in three runs | 17,496 | None lost or late. The longest gap was 2.72 s |
| 21,000 different names, and bad names and hints | 21,134 | No name in any debug log, request log, data directory, metric, status or report. No node grew by over 7 MB |
| Every hint turns false 2 s into a cut of the whole offer, 49.5 kW | 5,556 | The cut sagged to 45.3 kW, and status said `short` meanwhile. From 2 s on it was within 1.5 kW of the meter |

In virtual time, hints that turned false 2 or 25 s into a cut of 150 kW left it firm, with honest status.

Two of the checker's alarms were its own. It called answers lost that it had itself cut off at the record's end. It also called 40 late by taking `Ebbgate-Queued-Ms` for the whole wait, though that is only the wait at the last router.

## Two answers for one key

A waiting request asked the key table once, before it queued. A key keeps its answer for 2 minutes, but a backlog drains slowly, so two requests that came seconds apart got their turns minutes apart.
The second then found the key free. The existing test had released both at once. `TestAWaitingRepeatGetsTheAnswerThatItsKeyHasHadMeanwhile` does not.

| Option | Verdict |
|---|---|
| Claim the key while waiting | Not built. Every waiting request would write to the table, and one whose router died would hold up its own retry |
| Wake a key's other requests when one starts | Not built. They may be at other routers |
| **Look the key up again every 48 s** | Two looks fit in the 2 minutes, so one may fail. A router with 29,000 keyed requests waiting makes 600 lookups a second |

One look that fails ends no wait. After 2 minutes with no reply an answer could have come and lapsed, so the request gets a 503.
The first version of the fix lacked that. It also looked only on a timer that restarted at each turn, so a request that kept finding no room never looked. Both were found by reading it again, and have unit tests.

The other two bugs have the same root: what was settled on arrival was taken to hold for hours. The API key is now checked again while a request waits (`TestRemovingAnAPIKeyEndsItsWaitingRequestsUnstarted`),
and room for logprobs is taken only at its turn (`TestWaitingStreamsTakeRoomForTheirLogprobsOnlyAsTheyStart`).

## A backlog on an idle site

This follows the design, but will surprise. Once arrivals stop, a backlog has only its 3%, or one instance. On 4 nearly idle instances, 1,500 prompts of 6,000 tokens that came in a 60 s cut then started at 0.6 a second, and 659 ran out of their 300 s.
Letting the site draw what it did before the cut would drain many backlogs far sooner. That is a rebound as we score it, against the same site with no command, so only the docs changed.

## The small pool's tail on resold traffic

Its p99 time a token was [2.1 times spreading's](telling-tenants-apart.md#what-is-left). The slowest answers mostly had under 16 tokens. The planner saw that, but HeavyTrim was at its floor after 80 s.
Meanwhile long answers were fast, so OpenTrim rose from 0.94 to 1.19, and packed the Open lane tighter.

| The small class's requests alone, one seed | p99, ms | Firm, kW |
|---|---|---|
| Spreading | 16.7 | 22.2 |
| Unchanged | 33.1 | 26.5 |
| No Heavy lane | 33.8 | 25.8 |
| No cohorts | 32.5 | 24.8 |
| Every prompt over 50 ms goes to the Heavy lane | 32.0 | 25.7 |
| Bend held at 0 | 16.9 | 21.6 |
| OpenTrim held at its floor | 19.1 | 25.5 |
| Bend and OpenTrim follow the tail, at their own rates | 29.9 | 22.9 |
| **OpenTrim follows the tail at HeavyTrim's rate, once that is at its floor** | 26.8 | 24.4 |

These runs are measured up to 200 s, and the two trims take about 150 s to fall. The rule acts only where the first trim has run out, which leaves most sites as they were.

| A tenth of a unit | Small pool's p99 over spreading's | Firm, kW |
|---|---|---|
| Resold, hour 17, on which it was found | 2.12 to 1.52 | 171 to 174 |
| Resold, hour 8 | 1.92 to 1.48 | 131 to 125 |
| A key for each tenant, hour 17 | 1% lower | 200 to 197 |

Seven shipped scenarios at a tenth, the peak and the production mix among them, gave the same figures as before. The tail now sits at its limit of 1.5, not safely under it.

## Goodput on 4 or 8 instances: not changed

The refusals are for the time that is kept to read a lost machine's answers. That allows 1.6 s to notice the loss, though a busy engine's is noticed sooner. So we tried less.

| Time allowed for noticing, on 8 instances in virtual time | Missed at 7.5, 8 and 8.5 a second | Late, in 12 runs at 8.5 with four faults each | Longest gap |
|---|---|---|---|
| **1.6 s** | 1.3, 5.6 and 11.1% | 8 | 3.15 s |
| 1.2 s | 0, 0.4 and 1.2% | 28 | 7.7 s |
| 0.6 s | 0, 0 and 0.1% | Not run | |
| The consistent hash | 0, 0.1 and 1.2% | Not run | |

At 1.2 s goodput equals the hash's, but accepted answers pay for it. A refusal breaks no promise and a late answer does, so `noticeS` stays. The 8 are the known issue of a full pool.
