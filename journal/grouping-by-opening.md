# Placing a new request by its system prompt

All figures are from simulated accelerators in virtual time. Rates are requests a second for each instance, and [goodput](goodput.md) is the rate at which 1% are refused or late.

## The problem

A request with no home went by load alone. Four hot system prompts are cached everywhere, so that cost nothing in the benchmark. With 200 prompts of 4,000 tokens and Zipf popularity,
a request of 300 new tokens had 1,200 read on average, and goodput was 6.0.

## The choice

The directory of conversations could have recorded where each system prompt was sent. I did not build that: every new request would wait for a lookup, and a hot prompt's would all go to one gate.
A rendezvous hash of the first 512 tokens needs no message. It picks both of the usual two choices, so a prompt that never comes again is placed as well as before.
Each router counts its own recent openings, and gives a popular one more instances.

| On seed 1: share missed | Lone requests at 8.5 | Conversations at 8.5 |
|---|---|---|
| By load alone | 20.5% | 2.4% |
| One try in a group, of 8 instances for each one's worth of requests | 3.9% | 2.9% |
| Two tries | 0.7% | 5.4% |
| Two tries, and spill when half a load fuller than an ordinary choice | 0.5% | 4.2% |
| Two tries, and a cached prompt is not tested as a long one (not kept) | 0.8% | 5.0% |
| Two tries, and groups half as large | 1.6% | 5.8% |
| Two tries, and groups twice as large | 0 | 3.8% |

Spilling at a fifth of a load threw most of the gain away. What ships has two tries, the spill at half a load, and groups three times as large.

Grouping has a cost on a small pool. A prompt that only a few instances have must be read again after a failure, so gates keep more time for that.
Ignoring it would cut the conversations' misses from 2.5% to 1.9%, but that time would then be missing.

## Workloads

Each figure is one seed that nothing was tuned on, found by bisection to about 2%. Rows change the benchmark's conversations on 16 instances as they say.
"Before" also lacks [three fixes to the gate's picture of its cache](trusting-a-cache.md#why-a-gate-was-sure-of-hits-that-were-not-there). Rows marked * had groups two thirds of their final size.

| Goodput | Before | After | Consistent hash |
|---|---|---|---|
| Lone requests, 200 prompts of 4,000 tokens | 6.0 | 9.3 | 4.0 |
| Conversations on those | 8.1 | 7.9 | 6.1 |
| 1 to 3 turns, 200 prompts of 2,000 | 9.7 | 10.6 | 8.1 |
| Short turns, 500 prompts of 1,500, 32 instances, 6 routers | 12.9 | 15.0 | 10.9 |
| Lone requests, 100 even prompts of 3,000 * | 10.1 | 10.9 | 6.6 |
| Lone requests, 100 prompts of 10,000 * | 4.5 | 4.4 | 1.4 |
| The benchmark * | 10.1 | 9.9 | 8.4 |
| 40 routers * | 10.1 | 10.1 | 8.4 |
| No shared text * | 6.2 | 6.1 | 3.5 |
| 5 to 25 turns * | 4.7 | 4.8 | 3.8 |
| Users think for 25 s * | 6.8 | 6.7 | 5.8 |
| Answers of 500 tokens, 25 s apart * | 3.1 | 3.1 | 3.1 |
| 8 instances * | 7.5 | 7.4 | 8.2 |
| 4 instances * | 8.1 | 8.0 | 8.7 |

At 9.5, the benchmark's traffic missed 0.1% with one router, and 0.2% on 400 instances with 40. The hash missed 60 and 75%.
The hash goes by session, so it places lone requests at random. One that hashed the system prompt would do better there, and was not run.

## What did not move

- **Small pools.** On 8 instances nearly every refusal is for the time kept to read a lost machine's answers within 3 s. Without it nobody is missed at 8.3. The hash keeps none, and loses those answers.
- **The benchmark's 20% over the hash.** I guessed that load at one instant is a poor guide, since thinking users are not in it. A fading mean of load, memory alone and six choices, alone or together, all missed 2.1 to 2.6% at 10.3.
  The limit looks to be memory: running answers hold 293,000 of 450,000 tokens, which leaves a context about 7 s in the cache, and about one turn in ten finds its own gone. The roofline of 11.7 assumes that none does.
