# Groups, prefill workers and system prompts in the simulator

## Ranks in lockstep

An engine does not simulate its steps. While its batch stays the same, each step is longer than the last by a fixed amount, so it plans a whole run of them in closed form. A group's step is the longest of its ranks',
which is the greatest of several straight lines, and so no straight line.

| Option | Why, or why not |
|---|---|
| Step a group one step at a time | Simple, and it is what the test's reference does. But it costs an event for every 20 ms of every busy group, and tokens could no longer be counted by subtraction |
| One engine with all the ranks' requests | Cheap, but wrong: KV memory and prefill are each rank's own, and an uneven group is the case that matters |
| All ranks share one planned run, which also ends when another rank would become the slowest | Exact, and a request's tokens are still the difference of two counters |

The third was built. An engine alone is a group of one, so there is one code path. A southern site's history of 591 MB was the same to the byte before and after.
On 24 random groups of two to five ranks, every token's time is within a microsecond of the naive reference. A third of those make KV memory 80 times as costly, so that the slowest rank often changes within a run.

An idle rank still takes an empty step, so a slow idle rank slows the others.

## Prefill workers

A worker is an engine that gives one token and then keeps the context, with its KV memory, until it is told that the context has gone. So contexts that nobody fetches fill it and block it, as they would block vLLM.
A decoder computes only the last token of a context that it has received, unless it evicts the request. The caller waits out the handover, since only it knows when the fetch begins.

No scenario can ask for either layout yet, because the product cannot describe them.

## System prompts

Virtual caches shared only a session's own turns, and the load generator's system prompt was 16 bytes. Both now give a system prompt its length. That changed the picture of goodput more than we expected.
These are conversations on four system prompts of 2,000 tokens, on 16 large instances, with one seed:

| Requests a second | Refused | Prompts reused | The same under `spread` |
|---|---|---|---|
| 64, before | 19% | 31% | |
| 64 | none | 87% | none; 88% |
| 90 | none | 87% | none; 88% |
| 100 | 0.4% | 83% | none; 88% |
| 110 | 6.6% | 70% | none; 87% |

So the refusals at 4 requests a second for each instance came from the model, and the product's own collapse comes at about 6.3. On real processes it was measured at 5.3, with 79 to 80% of hits at best.
The gap has not been explained. One candidate is that here a turn always finds its last answer cached. The built-in `conversations` runs at 6.75, past the default's limit.

Traces that name system prompts often give no lengths. Taking the shortest prompt of each name needs a pass over the file, and shares whole prompts where they are alike in length.
So the length is a column, and only a trace with no such column is taken to mean 2,000 tokens. A request log shares nothing, since it does not record the length.
