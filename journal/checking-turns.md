# Checking agents' turns

A model that wrote none of the code checked these at commit 5e39c788, on real processes on two cores: [kept text](sending-only-new-text.md), [proposals to several gates](finding-room.md),
[new salts beside a tier](real-tiers.md), [the decoder for long prompts](reading-long-prompts.md), and [gathered writes and heartbeats](quiet-streams.md).
It found no leak, loss or wrong answer. One statement in the manual was too wide.

## What was promised

1. An accepted request gets one whole answer. No engine starts a refused request, or a second run unless something has failed.
2. The engine's prompt is the client's, byte for byte.
3. No key hits another's context or kept text.
4. Kept text obeys residency, its budget and its five minutes.
5. A peer of 0.7.0 works in both directions.

## What ran, and what held

Unless a row says otherwise, the engines were mocks that recorded each body, and the client's messages and tools were compared with that as bytes.
The text had surrogate pairs, lone surrogates, `\u0000` and runs of backslashes. Work left for the peer because the first site's engines were down. The mocks' profile made prompts cheap, so that a lease had room for many turns.

| Run | Result |
|---|---|
| Two sites with two routers each | Later turns found their text: streamed or not, with tools, with either kind of idempotency key, and through Messages and Responses |
| One byte edited, tools edited, a branch from an earlier turn, or the text's gate restarted | A miss, and the right prompt. After an edit or a restart, the next turn found its text again |
| Another key, or another tenant of one gateway, sends the same history | A miss. The owner then still found its text |
| A key that may not leave, and one narrowed between two turns | Refused at home. No engine of the peer saw it |
| A gate of 128 MiB gets 12 texts of 300 KB from one key | It kept the newest six, within the key's 2 MiB. Another key's text stayed. A text of 1.3 MB was kept, and one of 1.7 MB was not |
| Time | Found after 288 s, and gone after 303 s. No file of the peer's had the turns' marker |
| A peer of 0.7.0, upgraded a role at a time, and its router then taken back | Every prompt was right. A new router with old gates missed each time, as designed |
| A site of 0.7.0 sends to a new one, both with `--revision` | Every prompt was right |
| Ten agents, for 20 s with no fault, and 75 s with gates at both sites and the peer's routers killed or paused | Of 2,210 turns, 1,476 were accepted, and each was whole and right. None of the refused ones ran. 13 ran twice, all among the faults |
| Five mocks that share a store, with cordons to move turns, and then kills and pauses | 628 turns of two keys with the same text. They had 34 salts, none in common, and no hit on the other's blocks. Two ran twice, both among the faults |
| `ebbgate up` with two sites 70 ms apart, a shared tier and a cut, and then gates killed and paused | 452 turns, with every answer right. Of 9.4 MB that was left out, 92% was found |
| The like with simulated engines that log their runs, and no delay | 376 turns. With no fault, each ran once. Of 60 copies that a second key sent, one had cached tokens, and it had run twice |
| 2,000 random strings through chat, Messages and Responses, with the AVX-512 decoder | The 969 that Python's decoder rejects got a 400, invalid UTF-8 among them, and never ran. The others reached the engine with the same meaning |
| 80 streams at a time on HTTP/2, some quiet for 2 s, some unread for 3 s, and some cancelled | 1,594 requests ran once each. Each that stayed was whole, and a quiet one's longest silence was 0.81 s |

## What broke

**A turn with 16 KiB of history may still cross whole.** The manual gave only that size. But text is left out only if a quarter of the first token's time covers two round trips and 0.3 s more.
The journal had left out the 0.3 s, which is most of it. With the small pool's default targets and no delay, turns of 20, 30 and 40 KB crossed whole, and one of 55 KB did not.
With the large pool's, all four left their text out. By the formula, at 70 ms the least size is about 22 KB for the large pool and 89 KB for the small one.
The peer keeps such text all the same. This costs only bytes and memory, so the manual was corrected, and the code was left alone.

## What looked like a fault

- **Two turns ran twice with no fault,** in each of two runs. The mock charged a load's time even for blocks that its own engine had. The one run whose causes were read gave `cache_missed`, as [the manual](../docs/affinity.md#limits) says for a cache that was reset. With the mock corrected, none did.
- **A second key had cached tokens** once in each of three runs, while gates were failing. Only the last counted runs, and there the request had run twice, so it could find its own first run's blocks.
- **Two turns were refused eight times each beside an idle peer,** five minutes into the first test of the budget. Other tests were then overloading the same cores, which may have suspended the link, but status was not recorded. It did not recur when the test ran again.
- **A long turn makes short ones be refused** while a site's whole pool is down, since they pay for its share of the lease. About a quarter were, and as many on 0.7.0.

## Not tried

- Timing as a way to detect another key's text. The check went by counters, salts and `cached_tokens`.
- Three sites, a link that loses packets, and kills of the first site's routers or of controllers under load.
- Real engines, engines that need marks, prefill workers and groups.
- A tier that slows or is lost.
- Kept text over HTTP/2, and HTTP/2 under faults.
- Enough gates to fill a wide round of proposals. No site here had over five.
