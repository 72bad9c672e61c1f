# Real cache tiers, and tiers that fail

[The price of a context](one-price-for-a-context.md) was tried only in virtual time. This entry has what real vLLM and real processes showed of it, and how a tier that slows stopped making requests late.
Except under "Real vLLM", accelerators and the tier are [simulated](cache-tiers.md). No GPU was run.

## Real vLLM

The design rests on two things: that keys stay apart in a tier, and that loaded tokens count as cached. `e2e/vllm/tier` tests both on two engines of vLLM 0.10.2 that share a directory. Their model reads its prompt from KV memory, so a wrong load gives another answer.

| Store | Heeds `cache_salt` | Loads count as cached | What Ebbgate does |
|---|---|---|---|
| vLLM's own `SharedStorageConnector`, with only its copying replaced | **No.** A second salt hit the first's prompt on the other engine | Yes | Its trial finds the leak and marks prompts. Strangers get no hit, and a key still loads its own context on the other engine |
| Ours, on vLLM's interface for connectors, with vLLM's block hashes | Yes, since the salt is in the first hash | Yes, and the count agrees to the token with what the model read | No marks. The gate's count of found tokens is within 5% of the earlier turn, and a moved answer's prompt is read once |

So the count belongs to vLLM's scheduler, and holds for any connector. The salt belongs to the connector, and cannot be assumed.
The first store matches only whole prompts, and none that is one token past a whole block. If a gate's trial prompt had such a length, the trial would miss its leak. I had to write the second. Later releases ship one like it, `OffloadingConnector`. I could install neither those nor LMCache. The planner's record and the new salts were not run against vLLM, only against simulated engines over HTTP.

The trial in virtual time had missed these:

- **vLLM leaves out a count of 0,** and gives none at all without a flag. A gate that learns only from counts would never hear of a miss, and would take a poor tier for a perfect one. So an answer that ends with no count is judged by its first token: no engine reads in under 70% of its profile's time.
- **A miss's time is no load's time.** It is reported only once the load is known to have been one, or a lost tier would seem a slow one for good.
- **A new salt cannot be given to every engine.** A new mark would change what the model reads, and so the rest of a moved answer. llama.cpp would take a second salt for a second sender, and turn its cache off. Such a gate drops the salt, and plans for the load. The gate, and not the router, therefore salts the chain of hashes.
- **Only `cache_salt` changes.** Changing the key's whole namespace was one line, but would have renamed its sessions and media too.
- **A store outlives its weights.** vLLM's names blocks by the model's name and settings, so new weights under an old name get old blocks. At first I did not mix the revision into the salt, since two gates can name the same weights differently, and only the manual said to use a new store. But that traded a wrong answer for hits, so the revision is now in each salt and mark.
  No rounding of a fingerprint could keep both, since any has edges. A name that the roster chose for each cluster of fingerprints would change as gates come and go, and empty every cache when it did. So engines whose fingerprints differ as text share nothing until they get one `--revision`.
  A moved answer keeps the revision that it began with, or its mark would change under it.

vLLM's guide has an experimental `max_load_tokens` for each request. It would replace the salt, keep the hits in KV memory, and work beside marks. It is the next thing to try.

## Real processes

The `agents` scenario ran on 48 large and 10 small instances and 24 machines, with a cut beyond reach from 400 s. The real run had three cores, at twice the clock. Both have seed 1.

| | Virtual | Real |
|---|---|---|
| Baseline, kW | 165 | 165 |
| Cut at 10 s; mean from 30 s | 22; 29.2 | 21; 28.9 |
| Tokens loaded, before and in the cut, % | 59, 66 | 55, 67 |
| Long turns' hits, % | 82, 85 | 82, 85 |
| Long turns' time, s | 9.8, 13.5 | 10.0, 13.7 |
| Late; moved with no fault, of 7,430 | 0; 0 | 9; 1 |
| Wrong figures in status | 1 | 1 |

The late requests that I listed were all sent in the run's first second or so, and waited 1.2 s for room.
The moved answer had 27,000 tokens, and one in the runs below had 31,000. Both times the router left, and the gate stopped its engine 3 s later. Contexts of that length leave a silent link soonest, after 0.3 s, which was 0.15 and 0.1 s on the wall. I take it for a stall of the shared host, but did not prove it.
`gap.Need` still counts the time to read a context. Counting on the tier would let such answers wait longer.

## Goodput between cuts

`bench/goodput --agents shared --instances 32 --ramp-s 180 --hold-s 420` plays only agents, on 16 machines. HAProxy's consistent hash has the same engines and tier. Each cell has the share of turns that were refused or late, in %, on seeds 1 to 3 in rising order.

| Turns a second for each instance | HAProxy, real | Ebbgate, real | The hash, virtual: median | Ebbgate, virtual: median |
|---|---|---|---|---|
| 0.14 | 0.37, 0.58, 1.38 | | 1.17 | |
| 0.18 | 1.36, 1.61, 2.52 | | 2.31 | |
| 0.22 | | 0.03, 0.07, 0.85 | 3.86 | 0.07 |
| 0.26 | | 0.52, 1.69, 4.89 | 6.98 | 0.34 |
| 0.30 | | | 39 | 10.2 |

At the limit of 1%, that is **0.22 against 0.14, or 1.57 times.** The rates are coarse, so the least that they prove is 1.22. HAProxy's misses are all late, and Ebbgate's are all refused.
Ebbgate ran on three cores at three times the clock, and HAProxy on one at four times. Three of HAProxy's runs shared their cores with other work for about a minute, its worst at 0.18 among them. The two were not run alternately.

**The roofline is 0.39.** A turn needs about 2.6 s of an instance whose KV memory is always full, with no text read twice: its new tokens, the reading of its context at each step, and its share of the steps' fixed time.
The benchmark's old bound for memory took every step to last its whole target, which no instance of seven contexts does.

| Between 0.22 and 0.39 | Evidence |
|---|---|
| Prices do not raise it | With keepers, and gates that counted on no load, virtual time had 0.03, 0.17 and 9.0% at 0.22, 0.26 and 0.30 |
| Nor would trusting loads | If deadlines need not survive their failure, 0.26 has 82 refused and 40 late in place of 157 refused, and 0.30 is no better |
| Text is read twice | At 0.26, 75 to 77% of tokens are reused. At 0.1, in virtual time, it is 88%. The tier has 49 million tokens, and each move leaves a copy, which I suspect but did not measure |
| Memory cannot be kept full | Seven contexts fill an instance, and a new one needs seconds of slack from all of them. 32 instances are few for such lumps |

## A tier that slows

The tier slows for 50 s, from 40 s into a cut of 800 kW for a unit, at 0.3 of one. A load of 61,000 tokens then takes 8.5 s with no queue, where reading takes 4.8, and its target is 10.

| Design, with a tier ten times slower, on seed 1 | Late | Cut at 60 s | Long turns' hits |
|---|---|---|---|
| Overdue loads raise the record of times (as in the trial) | 104 | 454 | 81 |
| The planner says that the tier is slow, and gates give up loads | 12 | 508 | 81 |
| They leave earlier, no load begins without the time to give it up, and a machine's other instances get new salts too (`a987bd03`) | 0 | 368 | 74 |
| No new salts within a machine | 0 | 439 | 74 |
| **A load needs only its usual time to spare, and not twice that** | 1 | 477 | 81 |

Two later builds had 0, 0 and 0 late on three seeds, and 0, 0 and 2. The last row's had 1, 1 and 2. Two of those left too late. One, I think, had a deadline by the router's estimate, which can be longer than the engine's count, and that is mended.

- **Why the record is too slow.** It remembers a hundred loads, and an overdue load shows only that it has taken twice the usual. By arithmetic it needs some 5 s to treble, and by then the first loads are lost. Ten overdue loads in a row took 1.8 s.
- **Why no gate decides alone.** A sound tier's slowest loads take 3 to 5 s, which is past the last moment at which they could be read, and they still come on time. Giving those up would run prompts twice with no fault. So only the planner's word allows it. I did not build the other way.
- **A lost tier looks the same,** since a prompt that is being read is overdue too. A gate gives up only what its engine shows as waiting, or has passed over.
- **Probes need the same protection.** The trial let one long turn in 64 load from a slow tier, which risks its lateness. Now only turns with 4 s to spare do, and they are given up like any other.
- **My wrong guess** was that a slow tier should be shunned altogether. A machine's own memory at a tenth of its speed is still quicker than reading, and refusing it cost 7 points of hits.
- **Another** was to cap the record at half of the time to read, so that probes could be overdue. Over links of 0.030 ms that hid real queues: 54 were late, for 4. The cap now holds only while the tier is slow.

It has a price. With a tier three times slower, the old design held the cut with 7 late, and this one falls to about 650 kW with none.

### A small model's turn waits behind a large one's

Two runs of three with no fault each had one late request, and both were of the small pool. A turn judged the queue on its links by its own pool's tokens, which are two fifths of the size. It now goes by the slowest pool's, and four runs had none.

## What stands in the way

- **One link's queue has no bound.** Over links of 0.030 ms, 4 to 7 requests in 90,000 are late, and the planner can take a jam for a slowing, which ran one or two prompts twice. A router would have to know which machine sends a load, and how many it is sending.
- **After a tier mends, the cut overshoots** to about 1,080 kW for 800, and work that can wait is held back needlessly, in two runs of three. I think that the count of tied turns fades too slowly.
- **Status is wrong two or three times when the tier is lost.**
- **`Cache.Crowding` walks the idle contexts for every report,** which was measured at 16% of an agents' drill's CPU. Running sums would spare that.
- **A moved answer does not look for its own machine,** where a tier that is not shared would have its context.

## The scorer

A tier's fault excused every request of the site. It now excuses only a turn, or a moved answer, whose context was not in KV memory and that had no token yet. The figures above are by that rule.
