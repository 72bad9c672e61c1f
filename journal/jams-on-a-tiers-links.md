# Jams on a shared tier's links

All figures are from virtual time, on simulated accelerators and a simulated tier, with kW for a whole unit. `bench/agents` printed them. Options in capitals are environment variables at `5d8ffc6a`.

## The problem

Half of the agents' tool calls hang for a minute in a cut, and then return in one instant. Their contexts are on the few machines that were packed, and each link carries one load at a time.
Most loads were then overdue, so the planner said that the tier was slow, and gates gave loads up. At 0.3 of a unit, 120 prompts started twice with no fault, and 107 were refused. That was AG2.

[I had written](gathering-agents.md#what-stands-in-the-way) that a jam cannot be told from a slow tier, that giving a load up is what keeps it on time, and that no router can know of the burst. All three were wrong.
With the planner's word switched off, that run had 3 late. At 0.05, four seeds had 2 late either way.

## What was built

1. **A jammed tier brings more than usual, and a slow one less.** The planner ignores overdue loads while the last 3 s have brought over 1.1 times the last minute's rate.
2. **Each router sees its own part of a burst,** before any of it is proposed. The plan says what share of their time links are in use. So each of a router's long turns stands for a known time of all links, and the router keeps that queue. A turn that cannot wait for it is read.
3. **A turn's wait so far counts against its time for a link.** One that had waited 1.4 s for its home used to cross as if it were new.

| Each on top of the last, unless it says otherwise | Late at 0.3 | Refused at 0.3 | Runs with any late, at 0.05 | A calm cut's mean, two seeds |
|---|---|---|---|---|
| Before | 0, with 120 started twice | 107 | 6 of 12 | |
| The planner tells a jam | About 3 | About 107 | 3 of 8 | |
| The usual queue is 220,000 tokens, [as below](#the-usual-queue) | 11 | 40 | | 1,095 |
| Routers allow for 3 times their queue (`BURST`) | 7, 2 | 34, 18 | 4 of 12 | |
| 6 times | 3, 1 | 0 | 3 of 12 | 1,098 |
| 12 times | 0, 1 | 0 | 1 of 12 | |
| Instead, 30 times, with the first turn free (`FREE`) | 0, 1 | 0 | 3 of 12 | 1,093 |
| 12 times, and the wait so far counts | 2 in five runs | 0 | 2 of 36 | 1,097 |
| **Links are taken to be twice as busy, and 6 times that queue** | 0 in five runs | 0 | 0 of 24 | 1,079 |
| Instead, three times as busy, and 4 times | 0 in five runs | 0 | 0 of 24 | 1,048 |

No prompt started twice from the second row on. That row's figures at 0.3 are those with the planner's word off.
The last late turns had searched for almost 2 s, by when the router thought that the queue had gone. The chosen form has the same peak, and lasts twice as long.
It costs about 15 kW at 0.3, since chance makes small bursts. A larger site's routers see more turns, so it should cost less there. The factors are fitted to this one scenario, on the seeds of the table.

I had not expected the refusals to end. A gate keeps time for a load and for its failure, so in a burst a prompt that is simply read fits more places.

Not built: every turn asks its home first, and that gate counts the contexts that leave it. That would give one link's true queue, for another round trip and a change to the protocol.

## The usual queue

A turn crosses a link only if it could wait for so many tokens. These are the deepest cut of recorded sessions at 0.3, on seeds 41 to 47, which had not been used.

| Tokens | On offer | Firm in hindsight | At 60 s | From 300 s | Late, in seven runs |
|---|---|---|---|---|---|
| 320,000 | 779 | 985 | 1,048 | 1,141 | 0 |
| **220,000** | 813 | 1,024 | 1,113 | 1,191 | 0 |

On one seed, 120,000 gained 22 kW more with one late. Allowing for no queue gained no more, with 14 late and 8 started twice. So no knowledge of the links could be worth much over 20 kW.

**That made slow links worse,** which only the hard holds showed. There only the longest contexts cross, so those ahead of a load are long too. A load now also allows for five of its own length, up to 500,000 tokens.

| Links of 0.030 ms a token, three runs of the built-in traffic at 0.3 | Late | Started twice | Mean cut |
|---|---|---|---|
| 320,000 tokens, before this entry | 2 | 1 | 679 |
| 220,000 | 16 | 6 | 697 |
| **With five of its own length** | 0 | 0 | 690 |

Few contexts then cross such links, and that costs no depth. It lowers their offer from 447 to 403. Over the usual links it cost about 10 kW on two seeds, which is within chance.

## A tier that is lost

A failed load is overdue too, and is being read. Gates gave some of those up, for two reasons. One had been passed over before its load failed. Beside another, the gate's own canary was the request that the engine showed as waiting.
A gate now needs a fresh gauge that shows a run waiting. **That did not end it.** A prompt still starts twice in about one run of six that loses its tier, and is then late. `agents/tier-fails` at 0.3 has two in 1,500 s.
The one that I traced really was waiting, though behind another prompt that its engine was reading, and not for a load. A gate could also ask that its engine's steps be quick.
