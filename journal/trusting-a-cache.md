# How far a gate trusts its engine's cache

All figures are from simulated accelerators in virtual time, on the shared conversations of [Goodput on a busy pool](goodput.md).

## A turn behind a hit that was not one

In a deep cut, a cached turn of 14,000 tokens was 1.45 s late. It had been admitted behind one of 75,000, whose hit the gate was sure of.
I could not make the wrong belief happen again: eight runs of agents, six of them in a deep cut, had no hit that was over 4,000 tokens short. So the fix does not depend on why it was wrong.

| Option | Verdict |
|---|---|
| Every deadline allows for one miss, always | No instance with a young answer could take an agent's turn. [That gave 19% hits](kept-contexts.md#the-problem) |
| **The new request's own deadline allows for one** | Only a first token proves a hit, and it comes within a few steps. The request waits for it, or goes elsewhere. Agents' hits did not fall |
| The same for a last resort | Not built. A lone instance would refuse short requests whenever an agent's turn was being read |

Answers that are already running when such a prompt misses were [protected later](#a-miss-that-cannot-be-foreseen).

## One system prompt, counted many times

At 10 requests a second for each instance, homes said of 6% of turns that their context was gone. My arithmetic gave 1%. A turn matches its own last turn, so each conversation's
context counted the system prompt again: 4,900 tokens for 2,900. The gate thought that the cache reached 60% as far as it did, and never learned better, since it turned away the turns that would have shown it.

Now each prompt is also compared with the last that opened in the same way, and what they share moves to the later one. Turns thought gone fell from 971 to 102, and misses from 1.1% to 0.01%.

Leaving out whatever seemed common to all instances would have been simpler. I did not build it: with many tenants' prompts nobody would count them, and the gate would be sure of hits that are not there.

## Hits that passed for a fast engine

With hits holding up in an overload, answers run at the edge of their deadlines. On 48 instances at 11, about one request in 200,000 was then late, by up to 0.18 s. No prompt had missed.

Two wrong guesses came first. Neither withholding the credit for prefill that is probably done, nor up to 0.5 s more slack for new conversations, ended it.
Then I printed the gates' measure of their engines' slowness. Its median was 0.89, and 0.97 on plain chat. Admission allows only 5% for that error.

| Change | Median slowness | Late |
|---|---|---|
| None | 0.88 | 2 in 6 runs |
| A prompt is credited only with the share of its expected prefill that such prompts need, by the engine's counts | 0.92 | 1 in 10 runs |
| And prompts that share a step are no sign of a miss | 0.96 | None in 20 runs, of 1.6 million requests |

The second cause was a guard for prompts that prove longer than expected. It keeps the lower of two measurements, and among small cached prompts it fired whenever several were read in one step.

On 14 seeds these two changes seemed to cost 3% of the cut. [On 60 others they cost nothing](budgets-for-chance.md#what-more-seeds-showed).

## Why a gate was sure of hits that were not there

The wrong belief showed at last on lone requests with 200 system prompts of 4,000 tokens, at 8 a second for each of 16 instances. Three faults were behind it.

1. **A context's depth went by the memory in use now.** The simulated engine holds a shared prompt once for each running request. When those ended, contexts that they had pushed out seemed to be back.
   A special case covered this for two long turns at once. Now the gate records each context's greatest depth, whenever 2% of the memory has been released.
2. **A last resort chanced hits at the cache's edge.** It may take prompts to be of their likely length, and that included their likely hits. Lengths err independently, but those hits are missed together.
3. **A hit on what the prompt ahead had just read** was taken to show that an old context had survived. So the cache seemed larger than it is, and the misses that followed passed for a slow engine.

| Fixed | Sure hits that missed | Late answers | Missed in all |
|---|---|---|---|
| None | 20 | 187 | 25% |
| 1 | 0 | 37 | 17% |
| 1, and a floor of 0.97 on the measured slowness (a wrong guess) | Not counted | 59 | 16% |
| 1, 2 and 3 | 0 | 0 | 15% |

The late answers that I looked at were running ones.

## A miss that cannot be foreseen

An operator can reset a cache, and a chat template with the date in it makes every cache useless at midnight. `CachesLostAtS` does the second to a virtual drill, here twice a run.
**Agents** are 24 instances with contexts of 50,000 tokens beside plain chat. **Chats** are 8 instances at 8 conversations' turns a second each.

No admission can allow for a miss of 4 s beside an answer with 1 s of slack. But the prompt's own target has the time to be read whole, so it can leave and be placed again.
Engines give their count of cached tokens only as an answer ends, so the gate must go by time.

| Design, each on top of the last | Late in a run of agents | Of chats |
|---|---|---|
| None | 17 | 76 |
| A prompt leaves if its first token is overdue and another request is about to be late. No older context is counted on until one hits | 14 | 39 |
| Reading time is the wait less the steps that streams have shown. Once it is too long, every waiting prompt is owed whole, or leaves | 4.6 | 34 |
| That is timed from the last first token too, at the engine's speed from before the prompt came | 2.1 | Not run |
| A hit restores trust only if it was matched after the miss, and a prompt is timed against the work up to its own | 1.1 to 2.5, by the seeds | 10 |
| **Deadlines keep 0.4 s to notice the miss of a sure, long hit** | 2.3 | Not run |

The second row is unfair to its design: virtual gates did not yet tick while a prompt waited. The miss itself was also taken for a slow engine, which then explained the wait.
Before the last row, 24 runs of agents had at least seven short chats late, by up to 0.17 s. With it they had none, and agents' hits did not fall. Moved answers are exempt from the 0.4 s, which kept them from their caches.

What is left among agents is the prompts that move: about one in five is late, by up to 15 s. All of the pool's contexts need reading at once, and another gate must allow for text that is twice as dense.
Asking the home again first, since it knows the true length, changed nothing as built, because a moved request has no home. Among chats a miss of 0.2 s is over before it can be told from noise.

**False alarms** would move a request with no fault. With 0.1 s allowed for noise there were 11 in 425,000 hits, and with 0.2 s one in 285,000. That one came from a rule that took a long context's likely time for its bound.
It now applies only to a last resort, and 1.8 million hits in overloads had none. Steps that streams show are not counted as reading, so a slow tokenizer is no alarm beside running answers. None of this was tried on a real engine.

A fleet's request had been 0.04 s late behind a returning turn of 62,841 tokens. That run was not repeated. So small an excess does not look like an unforeseen miss, which costs seconds, and four runs of that site had none in 3,510 hits.
[Doubted work counted twice](small-pools.md#found-on-the-way) and dense text are likelier causes. A kind's first long prompt is still judged by the density of its short ones.

## A move with no fault

One run of the saving fleet (a fifth of the size, seed 33) started an agent's turn of 111,895 tokens twice, 6 s apart, with no fault. The answer was whole and on time.
So it moved before its first token: reading that context again would have broken the limit on gaps. That leaves a missed cache, a slow engine or a stall as the verdict.

**Which it was is not known.** I repeated the run with every verdict printed, on the commit that it was thought to come from and on the one before.
Both passed, with no alarm and no verdict at all, and neither gave the first run's other figures. The first run's binary had been overwritten.

Reading the code showed two false alarms that ordinary traffic can raise. Each has a test that failed.

1. **A hit that admission had doubted missed, and passed for a lost cache.** A sure hit behind it was then taken to have missed too, and moved. Now only a sure hit's miss discredits the cache, and a miss that stays is added to the foreseen wait of the prompts behind it.
2. **An engine that had seemed fast was held to that speed.** [Hits do that](#hits-that-passed-for-a-fast-engine). Over some seconds of reading, the error is more than the 0.2 s allowed for noise. Now reading is never expected to beat the profile.

These are sums over six runs (seeds 11 to 16) with two losses each. They show what each design costs when a cache is really lost.

| Design | Late among agents | Of those, never moved | Late chats |
|---|---|---|---|
| Before | 12 | 0 | 78 |
| No prompt ever moves | 68 | 68 | 228 |
| Fix 2 alone | 9 | 0 | 90 |
| Fix 2; only sure hits worth over 1 s move, and a last resort has no rule of its own | 11 | 4 | 269 |
| The same, once reading has taken 1.5 times too long | 23 | 9 | 488 |
| Fix 2; doubted hits are not watched ("Ignore the misses that admission allowed for") | 16 | 8 | 310 |
| Fixes 1 and 2; a doubted hit never moves on its own alarm ("Owe a doubted hit whole when it misses, and never move it") | 10 | 2 | 89 |
| **Fixes 1 and 2** | 15 | 0 | 94 |

The last but one failed the test that a loss makes no bystander late. Admission allows for one doubted miss, and a loss brings several.

**Time cannot prove a loss.** Text far denser than its kind, or a sure hit that was evicted after all, looks the same. Only deleting the move would rule out a second start.
I kept it. Without it a loss makes three to five times as many requests late, and an unforeseen miss of 9 s in ordinary traffic would make its neighbours late, which fails a run too.
A prompt that moves has given its client nothing yet.

[X4791](bugs/X4791-short-prompt-makes-engine-seem-slow.md) was another mechanism, in the measure of an engine's speed.

## Do drills repeat?

If one binary could give two results, that run would need no other explanation. So each of these was run on 1 and on 8 threads, on two cores, and all its files were compared. **No byte differed.**

| Drill | Records | Also run |
|---|---|---|
| `fleet/save` at 0.02, seed 33, 900 s | 841 MB | |
| Eight saving sites on traces with agents and jobs, at 0.01, seed 33, 900 s | 375 MB | On 3 threads |
| Two such sites at a fifth of the size, 100 s with a cut | 123 MB | |
| Two at full size, 50 s with a cut | 302 MB | |
| Four at 0.01, with an area's call and six faults, 200 s | 37 MB | Under the race detector, which found nothing and gave its plain build's bytes |
| `larkspur-peak` at 0.04 with 12 random faults, three seeds | 18 MB each | |

All eight sites at a fifth of the size, for the whole 900 s, were not run twice.

I also listed, by their types, every loop over a map and every goroutine, lock and reading of the clock in the decisions, the simulator and the scorer. Two depend on a map's order, and I could make up no case in which either matters.
The scorer subtracts guests' loads in that order before it compares with a half, which can change the last bit. A new leader takes any of the gates that tell of equally many starts in one plan, and then hears them all in order of name.

A small difference between binaries is enough. The fix of X4791 first changed one site's record at 50 s, and then every site's. So the lost binary is the likelier cause.
