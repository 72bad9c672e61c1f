# Keeping long contexts through a cut

**Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md). Keepers were deleted in 0.8.0. The directory and the rule for short contexts stay.

This replaces the hashed homes of [Affinity against lanes](affinity.md). All figures are from simulated accelerators in virtual time. Unless they say otherwise, they are real coding-agent sessions at 15 turns a second
beside hours 9, 11 and 20 of a real day, on a fifth of Larkspur with kW times five. A long turn has 33,000 tokens or more, and hits if over half of it was cached. One run has about 600 of them, so a hit rate moves by 2 points by chance.

## The problem

An agent's prompt is about 67,000 tokens, and 95% of it was in its last turn. In 0.3.0 a home was the first open instance in a hashed order. At hour 9 that found the cache for 21% of long turns, whose median first token took 5.3 s,
and agents took 515 kW off the offer.

The yardstick needed mending first. Lone requests never entered a simulated cache, so they pushed nothing out. And the rival that a baseline is held to had no affinity, so it was easy to be as fast.

**My first guess was that the fault lay in placement alone.** But a rival that is told every session and always sends its turn back got 19%. Its gates turned the turns away: they owed each prompt whole, or allowed for a
whole miss, and no instance with a young answer can wait 5 s. With the gate's picture of the cache mended, the same rival got 82%, and Ebbgate needed the rest only to keep that through a cut.

## Where the knowledge lives

| Option | For | Against |
|---|---|---|
| Hashing, with no state (0.3.0) | No messages | Homes move with roles, and a new session cannot choose where it starts |
| Gates report contexts, and the leader sends them to all routers | No round trip | Grows with routers times turns, is lost with the leader, and is 0.4 s old |
| **A directory at the gate that the conversation hashes to** | Constant work a turn, and no controller | One round trip before a later turn, and one message after |

Only the first and last were built. On real processes, a small drill of agents alone found 78% hits, and 79% in virtual time. With the leader killed 10 s into a cut, hits stayed at 87%. With all controllers killed, or ten machines of 200, they were 84%.

A conversation's id is not enough. Agents compact, branch and rewind under one id, and a gate that took the id for the text would admit a 5 s miss as a hit. So routers hash the prompt's prefixes, and directories and gates both match on those.
A prompt is filed under about ten hashes, ever further apart from its end, which keeps a gate's picture to a megabyte.

The directory says only where to ask. The gate alone knows what else its engine has read, so it refuses a turn whose context is gone, and the router starts it afresh.

Two matching rules came from failures:

- **The longest match is not always the best.** A replayed session matched its own old turns, which were long gone, and missed a quarter of the time. A later prompt that it continues now wins if it is nearly as long.
  That took the bid of a 40-instance site with eight agents from 21 to 28 kW, of 36 with none.
- **Matches stay within a conversation.** Real agents share 15,000 tokens of instructions, so each new session would have followed the last one that its directory had seen. This was found by reading: the traces share no prefix.

## Keepers

Contexts on lanes are lost when a cut closes their instances, and the misses then wake others. The sticky rival's hits fall from about 80% to between 51 and 58% in a deep cut. So long contexts that return get instances of their own, which never close.
The planner then needs no forecast of what closing causes: it sees a steady draw, and leaves those instances out of the offer.

Each keeper at first cost the offer one instance, busy or not. How long to keep a context is the old question of renting or buying: a memory full of them is worth the time that reading it again would take, 31 s on a large instance,
times a factor for the client's wait.

| Factor | Hits before a cut | Offer that agents cost |
|---|---|---|
| 4 | 81 to 83% | 186 to 233 kW |
| **5.5** | 85 to 86% | 206 to 266 kW |
| 6 | 84 to 85% | 218 to 289 kW |

The target was 80% for at most 300 kW, so 4 left no margin on hits. No placement can pass 91%. [Lending idle keepers](#lending-idle-keepers) later made the factor nearly free.

Which requests are kept is learned for each kind, from what directories find. Length alone would not do: the real chats are long too, but only a fifth of their turns come back within a run, about 90 s later.

### What did not help

- **Long answers on keepers**, to spare anchors. Worked out and not built: one anchor's work pushes out about one keeper's memory in three minutes.
- **Starting new contexts on idle keepers first, or weighing load four times as much.** Both were within the noise.

The keepers' noise was first measured over time. A cold start then passed for noise, and 100 agents on a tenth of Larkspur left 45 kW on offer of 129 that were firm. Measured across the keepers, it left 107.

### Lending idle keepers

At hour 9, 37 keepers of 200 instances served 27 answers at a time, so half stood idle. The large pool drew 346 kW where spreading drew 367. That gap was nearly half of what agents cost: power that the site may draw before a cut, and could shed.

Short requests on idle keepers had been tried once, and lost 2 to 4 points of hits, because a young answer makes its instance refuse a turn with much new text. Once [turns wait for their homes](#waiting-for-a-home), that loss was gone.

| How the planner counts them | Verdict |
|---|---|
| Outside the allocator, switched off by any command | Not built. A small cut would lose all of them at once, and run too deep |
| Every idle keeper as an ordinary instance | Not built. The count would change with each plan, and the forecast checks its errors only while the count stands |
| **A slowly changing number of them, whichever are idle, as the last instances to wake** | The offer, steering and a commitment need nothing new |

| Hour 9, one seed | Cost to the offer | Hits |
|---|---|---|
| None lent | 228 kW | 85.3% |
| The usual number idle, less two and one standard deviation | 193 | 85.7% |
| **Less one and half a deviation** | 179 | 85.1% |

Over six runs, a factor of 4.5 for 5.5 then saved only 6 kW and lost 0.6 points of hits, and 13% more keepers gained 0.7 points for 14 kW. What is left is mostly the keepers that are busy in the cut, which I estimate at 135 kW.

### Fast keepers

The p99 of first tokens is one miss of about 110,000 tokens under any policy, and half of those are a context's first. So it is set by the speed of the instance that reads it, which varies by 5% each way.
It was level with the sticky rival's, from 0.3 s under to 0.3 s over by seed. The p99 of 550 turns is noisy, so this table has the mean of the third to tenth longest waits, over six runs.

| Choice | Longest waits | Hits |
|---|---|---|
| The sticky rival | 9.17 s | 78.7% |
| Keepers of any speed | 8.87 | 85.5% |
| New contexts lean toward the fast keepers | 9.01 | 85.3% |
| Each new keeper is the fastest instance that is not packed | 8.84 | 85.2% |
| The same, and a keeper gives way to one about 7% faster | 8.54 | 84.9% |
| **About 9% faster, and never in a cut** | 8.55 | 85.4% |

Leaning crowds the fast keepers, and the turns that they then refuse wait and miss. Choosing well once is not enough, because most keepers are chosen in a site's first seconds, before any speed is known.
A keeper that gives way loses its contexts. That happens about ten times in a run's second 100 s, and then once or twice in each.

### A small cut beside many agents

With 100 agents on a tenth of Larkspur, an 18 kW command delivered 57 kW when it came a minute after they had all started. The scorer allows 40. I blamed the keepers' noise, and that was the smaller part.
The planner's noise was 12.8 kW, of which the keepers had 4.3 and the other instances 12.3. The agents' first prompts had landed there before there were keepers, and passed for bursts of the other traffic for minutes.

| Change | Mean cut |
|---|---|
| None | 57 kW |
| Steering takes the keepers' present draw to last a second or two, as measured, and so needs less margin for it | 54 |
| A kept context is not learned as other traffic, unless keepers are at their cap | 40 |
| **Both** | 35 |

The same command three minutes after the start delivers 33. The rest is the margin that keeps any small cut firm. The deepest cut has nothing to steer with, so the offer still allows for all of the keepers' wander.

One run still went 52.6 kW deep in its third second. The keepers' mean draw held their first prefills for half a minute, so steering expected a rebound of 25 kW, which was six of their standard deviations.
The mean is now kept within 2.5 of those from the present draw.

## Waiting for a home

With agents alone at 200 turns a second, hits fell to 34%. A quarter of long turns were refused by a home that still had them, for want of slack or memory that would come within seconds. Each then pushed out
other contexts, and stalled another instance for 5 s, which refused more.

A long prompt has time: 0.15 ms a token, against 0.08 to read it. So a kept turn now asks its home again, and so does one whose last turn is still being read. At 175 turns a second, hits rose from 45 to 63%, and refusals fell from 165 to 67.

| Wait, for each estimated token | Hits | Refused after the first 180 s | Needlessly, in all |
|---|---|---|---|
| 0.052 ms, all that a prompt may wait for slack | 65.6% | 7 | 7 |
| **0.035 ms** | 64.8% | 0 | 0 |

That is two runs at 175 turns a second. The price is a rare first token of 12 to 14 s, on time, when a long wait fails.

## Admission

| Change | Effect |
|---|---|
| Owe only what is not cached, and take an earlier turn's count for its part of the prompt | With keepers, 76 to 78% hits |
| A waiting prompt cannot be both its longest, for work, and its shortest, for its deadline. A turn at home is also credited with the prefill that is probably done | 82 to 83%. Homes had refused 6% of turns behind a miss |

At 200 turns a second of agents alone, a third past what the site carries, 41 of 22,895 were then late, where 0.3.0 had none and refused 24%. I suspected each of those changes, and switching each off made it worse. The gross overestimates
had been hiding other errors:

| Fix, each on top of the last | Late |
|---|---|
| Credit a prompt at its counted length. Engines had seemed up to 16% fast | 20 to 23 |
| Learn a kind's density from new text only. A few sessions' many turns had narrowed its range | 17 to 19 |
| Count an engine as faster than its profile for only 0.8 s of a stall | 3 to 7 |
| Count presumed steps of a held tool call at 85% | 1 to 5 |
| Remember the peak when two turns of a session ran at once | 0 to 3 |

Separately, two chats in a deep cut were late, and I blamed the engine's measured speed. The log showed three contexts at the edge of one cache, all missed together,
where the rule allowed for one. So the edge is now not counted on at all.

I put the last few down to dense first turns. Then I compared every admitted prompt's true work with what its gate had allowed, which shows a fault dozens of times for each answer that it makes late. All three that I traced were
contexts that the gate was sure of, and the engine had dropped. These are eight runs of 70,000 turns in all, at 210 a second:

| Fault, each mended on top of the last | Prompts with more work than allowed | Late |
|---|---|---|
| At the start, in the first four runs | Not counted | 7 |
| A turn that outlasted the next one refreshed their common start, and the gate did not count it | 129 | 1 |
| An estimate past the context was capped, so new text seemed free and the deadline too late. A turn that moved taught its kind's density again. A last resort chanced seconds of doubtful work | 44 | 1 |
| Two turns overlapped only while the second was read. A kind's few sessions gave too narrow a range, so a kept context's new text may now be 2 bytes a token | 2 | 0 |

I first capped the doubtful work that a last resort chances as a sum. Many short prompts of an unknown kind then passed the cap, and 32 were refused needlessly at an overload's start. So each prompt has its own cap.
Misses at the cache's edge no longer count against the engine either, since nothing was counted on there.

## Agents alone

The goal of 1.5 times the sticky rival's turns is missed: once caches are warm it is about 1.25. Memory is the limit for both. Slower steps hold more of it for running answers, so the cache shrinks, and more misses slow the steps again.
A rough model with all memory in one cache, even load and no deadlines has 73% hits at 180 turns a second, where Ebbgate has 62. At 210 it already spends 37% of its time on prefill.

None of these moved hits by more than 2 points at 175 to 210 turns a second:

- Listing all keepers for a new context and trying 40, in place of 4 of the first 12.
- Weighing a keeper's load three times as much, or not at all.
- Making a new context leave a second of slack for the turns that would return.
- Telling a gate the true length of a context that has moved. So the directory carries no counts.
- Returning to a home that has only a fifth of the context left. It also made turns wait for little.

Refusing misses to protect the cache might finish more turns in an overload. It was not built, since it turns away work that would be on time.

## Short contexts

They use the same directory, and return if the price allows. These are chats of four turns, and the same with hot keys, on a quarter of Larkspur; pure hashing reuses 88.5%.

| Rule | Reuse | Supported kW |
|---|---|---|
| Every home is priced as a lane, with a second of prefill worth two | 79 to 82% | 287 to 309 |
| The same, worth three | 80 to 85% | 283 to 313 |
| **Anchors are free, and so is a vacancy that the request would fill anyway** | 86 to 87% | 290 to 309 |
| Also start returning contexts on anchors | 86% | 290 to 311, with p99 at 37 to 40 ms a token for 30 |

The cut hardly depends on the price, so the rule with most reuse won. With no affinity the cut is 20 to 50 kW more, on a baseline that is 70 kW higher.
On Mooncake, reuse is 89.5 to 93% of pure hashing's by seed, where the target is 90%. I did not trace the rest. The price, which passes over homes that are about to empty, is the likely cause.
Blocks start at 16 tokens: with 128 from the start, many first turns had no hash, and reuse under spreading was 84%.

## Bids

One refusal zeroed an hour's bid. It came in the drill's first seconds, when every answer was young, and the drill had no cache although its profiles claimed one. Both are mended: ten agents on 40 large instances now leave 49 of 52 kW.
