# Admission's guesses: what they cost, and what is left

A gate guesses a prompt's length, an answer's length and a cache's hits. This page has the trials of 0.7.0 on the bugs that come of that.
All figures are from simulated accelerators. Trials are sums over seeds 42000 to 42005.

## What the fixes cost

The fixes are [LA1](bugs/LA1-evicted-answers-wait-beside-idle-engines.md), [X6306](bugs/X6306-a-new-tenants-dense-prompts.md) and [X7714](bugs/X7714-unfit-jobs-stall-the-queue.md).
These are seeds 52000 to 52005. Nobody was late, and every offer was firm. "Before X6306" has the first fixes of the other two, and 0.7.0's planner.

| | 0.6.0 | Before X6306 | After |
|---|---|---|---|
| `bench/goodput --virtual`: the goodput, in requests a second for each instance | 9 | 9 | 9 |
| Refused there at a rate of 10, and of 11 | 1,764 and 8,628 | The same | 1,631 and 8,487 |
| Completed in `overload` at 0.02 | 131,927 | 131,927 | 132,019 |
| Firm kW, the whole offer at 150 s: `production` at 0.1 | 102.8 | 101.5 | 99.9 |
| `larkspur-peak` at 0.1 | 149.1 | 149.1 | 149.4 |
| `fleet/site/ready` at 0.1 | 130.4 | 126.2 | 125.7 |

## Answers of unknown length: T6, T3 and T5

One guard keeps memory for answers that prove ten times longer. A half-empty instance waives it for a last resort, until answers fail to end. Four rows are its two sides.

| | Always waived | As shipped | Never waived |
|---|---|---|---|
| Six times the traffic, and ten times the length: late | 1,732 | 249 | 0 |
| The same with twice the length: refused beside room | 0 | 768 | 1,261 |
| An ordinary overload begins: refused beside room | 0 | 0 | 1,559 |
| Three keys in a lasting overload: refused beside room, and completed | 8, and 18,267 | 58, and 18,261 | 37,737, and 15,703 |
| New keys' wave with no `max_tokens`: refused beside room, and completed | 0, and 29,444 | 3,244, and 28,927 | 109,715, and 21,620 |

An instance has its 80th answer after 8 or 9 s, when about one should have ended. So at the moment of the choice, the first three rows look alike.
Never waiving ends that lateness, but every lasting overload then serves 11 to 25% less and refuses beside half-empty instances. It would not stop answers of a hundred times the length. Nothing was changed.

## A cache that is lost: B4

Deadlines were made to allow for the miss of any one sure hit. With two losses of every cache, 185 requests were late in place of 96, and 255 started twice in place of 282.
A loss makes all waiting prompts miss together, so one allowance is too few, and [allowing for all](trusting-a-cache.md) leaves 19% of the hits. It was not kept.

## Slack for a long prompt: T3's agents, and X4901

A long prompt could wait 55% of the time that its length earns in place of 35%, and put off a group's round for twice as long.
Six agents that start together had 21 refusals either way. Groups of eight had 82 in place of 79, of which 15 were beside room in place of 13. It was not kept.

## Several choices with no cache: T2 and T3

This is arithmetic, and no trial. While an engine reads the other copies, a step takes 160 ms, and the first choice has 50 ms for a token. Seven copies of 8,000 tokens are 27 such steps, which lose 3 s, and the first token has only 1.6 s to spare.
That holds on an empty instance, so only a refusal that never ends could prevent it. Booking one copy before the cache has shown a hit would spare the first 429, and make neighbours late by 2.4 s where the cache is off.

## Two trials that looked worth finishing

[A wider margin for `latency_allowance`](bugs/T6-slowest-answers-pass-the-allowance.md) ends that bug, but moves every drill. [A least claim for a high key](bugs/T5-high-priority-refused-in-waves.md#a-least-claim-for-a-key-that-asks-in-spurts) keeps places idle. Neither ships.
