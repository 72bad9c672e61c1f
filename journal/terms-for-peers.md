# Terms for peers

## The problem

0.6.0 had four copies of the rule for whether a peer may serve a request: in the granter, in its share of room, in the receiving router, and in that router's search. Each lacked something, and the sender checked nothing.
That gave the bugs WA2, WA4 and OV4. `lease.Terms` is now the one rule. The options below were reasoned, and only the chosen ones were built.

## Which weights the sender asks for

| Option | Judgement |
|---|---|
| All in its roster | A cordoned canary answers through the peer |
| Only those at work | A pool that is down or under maintenance could send nothing, just when it needs to |
| **Those of the best standing: at work, down, weight 0, cordoned** | It follows what home would do. A revision that is both cordoned and of weight 0 is never asked for |

## A shorter context

| Option | Judgement |
|---|---|
| Hand the answer back at `length` | It keeps all the room, but output that cannot move would fail, and the gate must guess whose limit it was |
| Lend nothing | Needless where every request has a small cap |
| **Ask for the longest context at home, or for the request's own bound** | The bound takes a token for each byte, 512 for the template, and `max_tokens`. A request with media has none |

Leaders round bounds up to a power of two, so that an ask has few entries.

## Residency

It is no part of `Terms`, since it decides whether the prompt may be sent at all. `Residency.Permits` is that rule, and `Within` narrows. [LK3](bugs/LK3-prompts-went-to-sites-that-their-key-forbids.md) reverses the choice in [keys across sites](keys-across-sites.md) that a client may leave a home site which it has never heard.
