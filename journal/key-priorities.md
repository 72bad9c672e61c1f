# Key priorities

## The problem

A full pool gave each free place to whoever asked next, so a key's share was its share of the asking. On eight places, one key's batch job got 56 of 56 interactive requests refused.
Accepted requests may not be slowed or stopped, and nobody may be refused while an instance is half empty. So a key can come first only in getting the next room.

## Options

Both were built. These are the shares of a high-priority key's requests that were admitted, on 30 simulated large instances. It asks for half of their capacity, beside a key that asks for three times it.

| The pool is limited by | No priorities | A standing margin | Keep the next room |
|---|---|---|---|
| Its steps | 29% | 71% | 100% |
| Its prompts | 23% | 50% | 99.8% |
| Its memory | 21% | 29% | 100% |

**A standing margin** had a lower key fit with 2% more requests and a prompt added for each step down. It needs no waiting, but a gate's limits are not one number: they have exceptions for
a half-empty instance, and a reserve for a lost machine, and the margin leaked through each. It was worse on every load, so it is not kept.

**Keeping the next room** was chosen. A gate that refuses a last resort, and holds work of a key that comes after, keeps such keys out for 0.25 s and tells the router, which asks again.
It works whatever the limit is, and costs nothing until somebody is refused. The pool served 97 to 100% as many requests as with one key.

Our first guess for "half empty" was the gate's load. That counts what unknown answers may grow to, and so 31 requests were refused needlessly in one run. It now goes by what is held.

Shedding at the router was not built. It cannot know whether an instance is half empty, and each of forty routers sees another mix of keys.

## Fairness

A gate compares the keys' shares of its own instance, by places and memory. One comes first if it holds a tenth of the instance less. Of three keys that ask for a tenth, all and three times the capacity,
the light one gets 98 to 100% of what it asks, and the others are within a fifth of each other. With no rule they got 14 to 26%, and a ratio of 3 to 4.4. A key's first request on an instance is not counted: among many small keys it
was only noise.

## Few places

Waiting is no use where eight answers of 2 s all end together. So an instance of up to 32 places keeps its last from a key that others would come before. At first it did so only in an overload.
But the first fill comes before any refusal, and on a busy machine that lost 2 of 19 requests, so it now also does if another key has come in the last ten minutes. The job above then gets none refused.

That costs one place in each such instance. Between the two cases, six large instances limited by memory end three answers a second, and refuse about 1 in 16 of the first key's requests.
