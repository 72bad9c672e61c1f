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

## A reserve in place of foreseen claims

Foreseen claims guess a priority's rate, and five bugs came of that: [X2902](bugs/X2902-one-request-claims-a-pool.md), X3303, X3501, X3704 and X4501. A fixed share for each higher priority would need no guess.
We expected it to win, built several forms, and kept the claims. The reserves and the comparison are in the commit "Try reserves for higher priorities in place of foreseen claims". They never got a setting in the site's config.

There were 53 loads of a minute, on 2 to 8 simulated instances. We wrote 17, of which seven are the tests' own. The other 36 were drawn at random: answers of one length or of many,
and a high key that asks for 2 to 60% of the capacity, steadily, in spurts, or from 20 s on. The figures are from two seeds, and every form but the last was chosen on four others. Each row keeps the claims that refusals raise.

| Lower priorities leave | High key refused: mean of the loads | In all, of 70,160 | Loads a point better, worse | Served: mean, worst | Normal key refused in four waves |
|---|---|---|---|---|---|
| **Foreseen claims (kept)** | 6.7% | 6,124 | | 100% | 1,274 |
| Nothing beforehand | 13.4% | 11,416 | 0, 27 | 99.7%, 91% | 2,846 |
| 20% of the places, for 10 s after a request | 4.5% | 8,085 | 11, 7 | 97.7%, 88% | 1,621 |
| 20%, but at most 4 free for each one held | 5.3% | 8,273 | 11, 7 | 98.6%, 94% | 1,607 |
| 30%, and 3 for each | 4.4% | 7,345 | 11, 7 | 97.8%, 91% | 1,890 |
| 50%, and 2 for each | 3.3% | 5,377 | 13, 3 | 97.1%, 88% | 2,711 |
| 50%, and 4 for each, once no lower answer has ended for 0.25 s | 4.5% | 5,266 | 10, 4 | 99.3%, 87% | 2,813 |

Nobody was late under any of them. No one share was right:

- **A small reserve fails a large key.** At 20%, a high key that asks for about 40% of the capacity had 662 of 2,950 requests refused, and none with claims.
- **It also taxes a pool for a small key.** One high request a second cost a nearly full pool 4 to 6% of its output.
- **A large reserve is paid for by the middle priority,** whose refusals doubled. It also broke a promise: one wave had 17 to 32 refusals beside a half-empty instance, where claims have none.
- **It closes no bug.** With the last form, X3704's instance takes 38 requests, and 46 with claims. A burst of six leaves it 37 of 61, which is X2902 again. The wave with no `max_tokens` had 577 high refusals for 591.

On the first two seeds we also tried a 20% reserve with no claims at all, which gave the normal key 3,831 refusals in those waves for 1,236.
Keeping the whole 20% free, whatever the priority held, served as little as 84%.

Reserves do win where a rate is hard to see, which the tests had not covered. Beside a wave, a key that asks for 2 s in every 6 had 334 of 1,200 requests refused, and one that starts once the pool is full had 133 of 780.
A plain 20% refused neither any. `TestTheHighestPriorityIsServedBesideAWaveThoughItAsksInSpurts` marks that as open. A site that knows its high keys' size could be given a reserve beside the claims, but that would add a mechanism and remove none.

## The rules in detail, as of 0.6.0

### A key's cap

Two gates count an API key's `max_concurrent` for the whole site, so the cap holds while one of them fails. A router that reaches no counting gate counts alone.
Repeats of accepted requests are never refused for the cap, up to twice its size.
A request with an `Idempotency-Key` keeps its place after its client has left, until its answer stops or a repeat takes it over: 3 s at most, unless its gate is short of CPU or silent.
If its router dies, it keeps the place for 4 s, or until a repeat takes it over. Any other request keeps it for up to 1.75 s after a broken link, so that a live router can count it again.
A repeat that names its call with `Ebbgate-Try` shares the place of the try that it replaces. A cap that is added to a key counts the requests that are already running.

A request whose key comes first may wait for room, for up to 40% of its first token's target. Where answers end less often than that, as those of one length do,
lower priorities leave it the places that it will need at its present rate, until it has asked for none for 10 s. That can leave a sixth of the pool idle, and at times up to 45% of an instance's places.
An instance that can run only 3 to 32 requests keeps one place free for the keys that come first. It does so in an overload, or if it has seen another key in the last 10 minutes.

A request whose key comes first may wait for room, for up to 40% of its first token's target. Where answers end less often than that, lower priorities leave it the places that it will need, which can leave a sixth of the pool idle.
