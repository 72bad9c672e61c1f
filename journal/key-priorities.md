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

That tenth was too wide. Two heavy keys settle where they differ by about the margin, at 0.5 and 0.4 of an instance, which is the very ratio of 1.25 that the test allows. It failed on one seed of 12 in 0.5.0, and on three
after an unrelated change. On those 12 seeds, the heavier key's admissions over the other's were:

| Margin | Least | Median | Most | Admitted in all, median |
|---|---|---|---|---|
| 0.1 | 1.08 | 1.22 | 1.30 | 1,111 |
| 0.06 | 1.10 | 1.14 | 1.25 | 1,116 |
| 0.04, kept | 1.05 | 1.11 | 1.19 | 1,120 |

## Few places

Waiting is no use where eight answers of 2 s all end together. So an instance of up to 32 places keeps its last from a key that others would come before. At first it did so only in an overload.
But the first fill comes before any refusal, and on a busy machine that lost 2 of 19 requests, so it now also does if another key has come in the last ten minutes. The job above then gets none refused.

That costs one place in each such instance. Between the two cases, six large instances limited by memory end three answers a second, and refuse about 1 in 16 of the first key's requests.

## Answers that end in waves

This was open in 0.4.0, and is [now mostly fixed](bugs/T5-high-priority-refused-in-waves.md). On real processes, two large instances got 175 requests a second from four keys, nearly three times what they serve. With answers of 50 to 350 tokens,
none of the high key's 283 were refused, and 96% of the low key's. With every answer 200 tokens long, **90 of the high key's 264 were refused**, while the low key still got 16% of its own.
Answers of one length fill an instance together and end together, so for seconds no room comes free to be kept.

We built a reserve for it. Each refusal of a rank, when nothing of its own or a lower rank had been admitted for 0.25 s, added half a place to what that rank needs.
The need faded over two minutes, and lower ranks left it free. These are virtual drills of a minute, with three keys that ask for a sixth, a third and three times the capacity, and state `max_tokens`:

| Instances, tokens | High key admitted | With the reserve | Normal key | With the reserve | Served, over one key's | With the reserve |
|---|---|---|---|---|---|---|
| 2, 100 | 52% | 100% | 40% | 99% | 95% | 81% |
| 2, 200 | 99% | 100% | 89% | 100% | 100% | 78% |
| 2, 400 | 52% | 100% | 48% | 99% | 97% | 89% |
| 6, 100 | 99% | 100% | 78% | 61% | 99% | 84% |
| 6, 200 | 80% | 100% | 66% | 53% | 101% | 86% |
| 6, 400 | 59% | 100% | 43% | 37% | 101% | 75% |

It was not kept. It cost 11 to 25% of the pool, made the normal key worse off on six instances, and did nothing where answers of unknown length fill the memory's forecast.
It also added to a fault that these drills show without it: with 100-token answers, 18 and 640 requests were refused while an instance was under half full. With one key none were.
Keeping room only above three quarters full left 24 and 324, so that is not the whole cause. We did not trace the rest.
