# Keeping long contexts through a cut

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

Each keeper costs the offer one instance, busy or not. How long to keep a context is the old question of renting or buying: a memory full of them is worth the time that reading it again would take, 31 s on a large instance,
times a factor for the client's wait.

| Factor | Hits before a cut | Offer that agents cost |
|---|---|---|
| 4 | 81 to 83% | 186 to 233 kW |
| **5.5** | 85 to 86% | 206 to 266 kW |
| 6 | 84 to 85% | 218 to 289 kW |

The target was 80% for at most 300 kW, so 4 left no margin on hits. The goal of 170 kW is missed. No placement can pass 91%.

Which requests are kept is learned for each kind, from what directories find. Length alone would not do: the real chats are long too, but only a fifth of their turns come back within a run, about 90 s later.

### What did not help

- **Short requests on idle keepers**, to keep the baseline up. It gained 26 to 72 kW of offer and lost 2 to 4 points of hits, because a young answer makes its instance refuse a turn with much new text. Fewer keepers make the same trade with no code.
- **Long answers on keepers**, to spare anchors. Worked out and not built: one anchor's work pushes out about one keeper's memory in three minutes.
- **Starting new contexts on idle keepers first, or weighing load four times as much.** Both were within the noise. The p99 of first tokens is one miss of 115,000 tokens, about 9.1 s, under every policy.
- **Starting them on the fastest keepers.** It took 0.1 to 0.2 s off that p99, and up to 5 points off the hits. So p99 stays level with the sticky rival's: from 0.3 s under it to 0.3 s over, by seed.

The keepers' noise was first measured over time. A cold start then passed for noise, and 100 agents on a tenth of Larkspur left 45 kW on offer of 129 that were firm. Measured across the keepers, it left 107.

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

The one that I traced after that was a first turn denser than its kind's range. Separately, two chats in a deep cut were late, and I blamed the engine's measured speed. The log showed three contexts at the edge of one cache, all missed together,
where the rule allowed for one. So the edge is now not counted on at all.

With agents alone, the site carries 150 turns a second with nobody refused, and the sticky rival 140. Offered 200, they finish 184 and 175 on time. The goal of 1.5 times is missed: memory is the limit for both.
Slower steps hold more of it for running answers, so the cache shrinks, and more misses slow the steps again.

## Short contexts

They use the same directory, and return if the price allows. These are chats of four turns, and the same with hot keys, on a quarter of Larkspur; pure hashing reuses 88.5%.

| Rule | Reuse | Supported kW |
|---|---|---|
| Every home is priced as a lane, with a second of prefill worth two | 79 to 82% | 287 to 309 |
| The same, worth three | 80 to 85% | 283 to 313 |
| **Anchors are free, and so is a vacancy that the request would fill anyway** | 86 to 87% | 290 to 309 |
| Also start returning contexts on anchors | 86% | 290 to 311, with p99 at 37 to 40 ms a token for 30 |

The cut hardly depends on the price, so the rule with most reuse won. With no affinity the cut is 20 to 50 kW more, on a baseline that is 70 kW higher.
Blocks start at 16 tokens: with 128 from the start, many first turns had no hash, and reuse under spreading was 84%.

## Bids

One refusal zeroed an hour's bid. It came in the drill's first seconds, when every answer was young, and the drill had no cache although its profiles claimed one. Both are mended: ten agents on 40 large instances now leave 49 of 52 kW.
