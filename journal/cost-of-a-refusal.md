# What a refusal costs

**Partly superseded** by [finding-room](finding-room.md). Routers now ask gates in rounds.

All figures are from simulated accelerators in virtual time. The overload is the reference traffic with 7 requests a second more for each large instance, of 2,000 tokens in and 150 out, and a cut at 45 s of 90.
A third of all requests are refused.

## The problem

Before a refusal, a search went down the whole order of overflow, and then asked every instance that might be half empty, for up to 0.25 s. A full instance often looks so, since its prompts come and go.
So a refusal cost about 90 proposals on 50 instances and 220 on 400, and each one scanned the pool. Real gates would spend that CPU just when they are short of it.

## The rule

A router counts its searches that found nothing. After three in quick succession the pool is full for prompts of that length and longer, until a second passes with few more.
A search in a full pool skips the order of overflow, which saves no power once no instance is idle. It makes at most 24 last resorts, from 96 instances at a time, the emptiest first, so 30 to 40 proposals in all.
A moved answer always searches everything.

| Large instances | Proposals for each request sent, before | After | CPU for each refusal, before | After |
|---|---|---|---|---|
| 100 | 48 | 31 | 0.70 ms | 0.34 ms |
| 200 | 64 | 39 | 0.98 ms | 0.46 ms |
| 400 | 73 | 38 | 1.17 ms | 0.63 ms |

The CPU is the whole simulation's, over the refusals, from one run each on a busy machine. The counts are exact, and level off from 200 instances. The CPU still grows, but evenly: the search is 13% of it on 100 instances and 15% on 400, and admission 24% and 27%. So the likely cause is that one simulated site outgrows the processor's caches.
As many requests are served as before, to within 1%.

## What was tried

The danger is a refusal beside a half-empty instance. The test is a sudden surge of long prompts on 100 instances, over 16 seeds of about 1,500 refusals each.

| Rule | Refusals beside room | Runs with any |
|---|---|---|
| Whole searches | 2 | 1 |
| One count for all lengths, and 16 last resorts | 11 | 3 |
| A count for each doubling of length | 4 | 3 |
| **The same, with 24 last resorts** | 2 | 1 |
| And no overflow for any length once one is full | 18 | 6 |

The first version failed a test of the project's, which is how I knew. A pool that has no slack for 8,000 tokens still has room for 500, and a short search missed it.
The last row would have saved an eighth of the proposals. Its cause was not traced.

## At full size

At first a short search looked only at the 96 emptiest instances. On 1,000 that refused beside room as an overload began: routers filled those within one plan's period, and then gave up.
It had not shown on 400. A search now moves on to the next 96, at the price of one proposal.

| The first 14 s on 1,000 instances, seeds 1 and 2 | Refused | Beside room |
|---|---|---|
| The 96 emptiest | 43,451; 42,267 | 510; 350 |
| **96 at a time** | 42,081; 41,898 | 0; 0 |
| The whole pool for each proposal, whose cost grows with the pool | 40,207 | 0 |
| And 150 last resorts | 34,812 | 0 |

Before that change, a whole overload of 90 s took 135 CPU-seconds at full size, for 257,000 refusals. The router's search took 0.07 ms for each, against 0.06 on 100 instances.

## What is left

The bound is on refusals. A short prompt that is admitted in the end may still go a long way down the order of overflow, since gates keep slack for longer ones until it asks as a last resort.
That grows with the logarithm of the pool, and is bounded by time.

## The rules in detail, as of 0.6.0

Under overload, short prompts would take all the room. So a busy instance that turns away a very long prompt saves room for the next one.
A request that finds an instance half empty, but with no slack yet, asks again for up to 40% of its first token's target.

A router waits 0.15 s for a gate's reply, or up to 1 s on a slow network, before it tries another. A gate that replies 0.12 s more slowly than the rest is asked last for 3 s. A router spends up to 0.25 s on instances that may be half empty before it refuses. Once several searches in a row have found no room, it asks at most about 40 instances for each new request of that length, whatever the size of the pool.
