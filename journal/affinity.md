# Affinity against lanes

**Superseded** by [kept-contexts](kept-contexts.md) and [one-price-for-a-context](one-price-for-a-context.md). This is the design of 0.2.0 and 0.3.0.

## The problem

A prefix cache wants a conversation to return to its instance. [Lanes](lanes.md) want most instances to be left alone until they are empty. Without affinity, growing chats found 1% of their
prompt tokens in a cache; hashing over all instances found 88.5%, and lost nearly 40% of the cut. We wanted 90% of both.

The workloads are in `bench/affinity`, with the designs that lost. Mooncake is ten stretches of the trace at its own pace, with its real block names and its second block as the conversation's key.
"Cut" below is the kW that the power curve of an impossible command would support, on seed 1.

## The designs

| Design | Chats: reuse, cut | Hot keys | Mooncake |
|---|---|---|---|
| None | 1.0%, 369 | 10.2%, 353 | 4.4%, 123 |
| Pure: hash over all instances, whatever the plan says | 88.5%, 225 | 88.7%, 210 | 26.3%, 84 |
| The same for prompts of 1,024 tokens or more | 76.0%, 272 | 77.7%, 261 | 26.1%, 88 |
| Hash within the lane that the prompt's length picks | 66.6%, 206 | 67.9%, 190 | 26.3%, 84 |
| Hash everything over the anchors | 88.5%, 229 | 88.7%, 218 | 26.3%, 84 |
| A free, perfect directory of where the last turn ran, used if that instance takes work | 82.3%, 311 | 69.8%, 348 | 27.1%, 100 |
| **Hash over the anchors, except short prompts**, as it stood in that run | 80.1%, 346 | 81.0%, 325 | 22.5%, 107 |

The last one shipped, after the changes below. In 0.3.0 it reused 78 to 79% on the chats, for 318 to 340 firm kW. It works because reuse is counted in tokens, and lanes are filled by requests: first turns are a quarter
of the requests and hold few of the reusable tokens, and they are enough to keep the other instances busy with work that ends soon. The directory was its only rival, and would cost a round trip and shared state.

## What had to change around it

- **Lone requests must be left alone.** Every request has a conversation hash. Hashing those of 1,024 tokens or more over the anchors cost the reference traffic 2.5% of its cut (421 against 432 kW) for no reuse.
  So a request needs history or a name, or must arrive among requests that have.
- **The planner has to see it.** Anchors sized for their planned 32% of requests got most of them. The median token took 27 ms against spreading's 19.6, and reuse in the large pool fell to 60%. Now the planner sizes them
  from their measured flow when that is a quarter over plan, and the median's trim sets their pace. Starting at the usual pace left the median 13% over spreading's on short chats, so they start at 70% of its slack.
- **Solos starved.** They took the longest prompts, which now go home. Instances stood empty, and the cut was 302 kW; offering the vacancies to any homeless request gave 337.
- **A tight load bound threw away hits.** Slacks of 16, 48 and 128 (of 255) gave 22.6%, 23.4% and 25.0% on Mooncake, where one prompt makes an instance look loaded. With hot keys, p99 went from 28.5 to 32.3 ms, still below the 33 ms without affinity.
- **Preparing and Mooncake do not mix.** While the planner prepared that pool, the few anchors were full and reuse was 6%. Preparing gained nothing there anyway (90 kW against spreading's 95), and the planner now spreads such traffic.
- **Without a cache it is pure loss:** 246 kW against about 370. Hence `no_prefix_cache` in the profile.

## A late answer, and what fixing it cost

One Mooncake run had one late request. Cache hits had made an engine look up to 20% faster than its profile, and its gate then admitted an uncached prompt of 123,000 tokens. A gate now credits a prompt with no more
time than it can have taken. Six seeds had none late.

The same mistake had been telling the planner that anchors were fast, so that it kept fewer. Firm kW on chats was 92% of that without affinity before the fix, and 88% after. The promise comes first.

## What did not help

- A band five times wider before the count of anchors changes, to move fewer conversations: reuse 79.8% against 80.1%.
- Letting the median's trim crowd the anchors further, to win back those four points: 320 kW against 321.

## What is left

Firm kW misses the goal: 88%, 87% and 77%. The baseline is 35 to 73 kW lower with affinity, which is more than the whole loss. Winning it back means cutting deeper, and for that gates and the planner would have to count
cached tokens: both take every prompt at its full length. We did not try that.

## The figures of 0.2.0

Simulated accelerators in virtual time, means of seeds 1 to 3. Reuse is the share of prompt tokens found in a cache in normal operation. Pure affinity hashes over all instances and ignores the plan.

```sh

The Mooncake trace is `FAST25-release/traces/conversation_trace.jsonl` in https://github.com/kvcache-ai/Mooncake (Apache-2.0; Qin et al., FAST 2025).

## Conversations that never return

Measuring again for 0.3.0 showed a case that the docs had left out: every request names a conversation, and none comes back. They crowded the anchors, which were resized only after cache hits.
On three seeds the large pool's p99 was 41 to 43 ms a token, against 28 without affinity, and firm kW fell by 3 to 7%. With the anchors sized for such requests the p99 is 25 ms on two seeds, and firm kW falls by 13%.

## The rules in detail, as of 0.6.0

### How a turn finds its cache

1. The router hashes the prompt's prefixes, in blocks of about 128 tokens that grow with its length. No text or hash goes to a controller.
2. It asks one gate, the conversation's **directory**, which instance was last sent the most of that prompt. That instance is the turn's **home**.
   A conversation is told by `session_id` or `prompt_cache_key`, or else by its messages up to the first user message. Branches of one conversation are told apart by their hashes.
3. The turn goes home if the prefill saved is worth more than going there costs. Otherwise it goes by its [lane](../docs/planning.md#before-a-command).
4. The home's gate follows its engine's cache, and takes the turn only if most of it should still be there. The engine's counts correct that picture.
5. If the home has no room yet, or is still reading the turn before, the turn asks again every 0.15 s. A turn of 4,000 tokens waits for up to 0.5 s, one of 70,000 for 2.4 s, and one under 1,000 not at all.

| The home is | Going there costs |
|---|---|
| A keeper or a packed instance, which stay open in a cut | Nothing |
| About to empty | How much longer the answer would run past a cut's deadline than in its own lane |
| Closed | Waking it for the whole answer |
| Far fuller than the other instances, and the context is short | Too much, so a prefix that many share spreads over several instances |

A directory that is lost, or that does not answer within 50 to 150 ms, costs one prefill for each of its conversations.

### Keepers

A context is **long** if it takes 0.5 s to prefill, which is about 7,000 tokens on Larkspur's large model. It is **kept** if its [kind](../docs/planning.md#kinds-of-request) of request mostly comes back in time.
So agents are kept, while slow chats and named conversations that never return are not.

With `placement: prepared`, the planner sets aside **keepers** for kept contexts: enough to hold all that were used in the last 5.5 times an instance's time to prefill its whole memory, or about three minutes.
No cut closes a keeper. A new context starts on one where little is in recent use.
A busy pool has only as many keepers as their work fills, and a long context stays on any home that is over a quarter full.

- **Most idle keepers are spare.** Each is lent to one short request at a time, once all other instances are awake. So the pool still draws about what spreading would, and the offer loses little but the keepers that are at work.
  A cut takes them back first. Other traffic uses a keeper only when it finds no room in its lane.
- **Keepers are fast instances**, since their prefills are the longest waits for a first token. Outside a cut, one gives way to an instance that is about 9% faster, and loses its contexts.

### Admission

A gate owes a prompt only for what the cache will not supply, once the engine has been seen to hit. While the engine's counts are missing or have lately surprised it, every deadline must also survive one miss.
A new request's own deadline must always survive a miss of one prompt ahead of it, unless it has no other instance to try.
A system prompt that conversations share counts once in the cache, and not at all in the [time that is kept](../docs/requests.md#failures) for reading a lost machine's answers.
The gate never counts on the oldest 8% of the cache, and it allows for a kept context's new text to be as dense as 2 bytes a token.

A new request first tries a few instances that its first 512 tokens hash to, so it usually finds its system prompt cached.
