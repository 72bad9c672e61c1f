# Steering likely-long requests

**Superseded** by [lifetime-placement](lifetime-placement.md). This decision was reversed, on the clients of a real service. The `told-lengths` rival has replaced `by-key`.

## The problem

One long answer keeps a whole instance busy. If the router could tell which requests will be long, it could put them on anchors, which stay open anyway.

## What we tried

The `by-key` rival learns each API key's mean answer length, ranks requests by prompt and expected answer together, sends the top ranks to anchors and keeps them off solos.
It learns each length as soon as the request is placed, so it is an upper bound. Scale 0.3, three seeds, the cut at 10 s under an impossible command:

| Traffic | Ebbgate, kW | by-key, kW | p99 against spreading |
|---|---|---|---|
| `scenarios/workloads/bursty-keys.yaml`: keys differ by sigma 0.4, answers within a key by 0.5, capped | 475, 455, 411 | 471, 458, 403 | 1.40 to 1.46 → 1.43 to 1.47 |
| The same without bursts or a cap, keys differing by 0.6 and answers within a key by only 0.3 | 397, 413, 394 | 439, 449, 440 | 1.44 to 1.48 → 1.51 to 1.55 |

## Decision

Not shipped. It gains 10% only where the key explains four fifths of the variance in length, and nothing on the milder traffic. Part of that gain is latency
spent beyond the allowance, because anchors then carry longer answers than the planner sized them for. To ship it, gates would report lengths by lane, and routers would keep a mean for each key.

`max_tokens` and conversation history were not built. The reference traffic sends neither, and no public trace that we have relates them to the true length.
