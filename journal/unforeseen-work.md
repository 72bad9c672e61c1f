# Unforeseen work

## The problem

A gate called an engine slow when a request got less far than the work that the gate knew of could explain, and hung when nothing moved. But it knows a prompt's length only by its size.
Three runs with no fault showed what follows. All figures are from simulated accelerators.

| Run | 0.3.0 | Now |
|---|---|---|
| A new tenant's prompts, all the size of 1,050 tokens and up to 16,000, at a tenth of Larkspur, three seeds | 124 late, 45 run twice | 0 and 0, and the same on twelve seeds |
| A batch of embeddings of 30 times the context, with small requests arriving | The engine was called hung, and the batch ran again | It runs once; the small ones are refused meanwhile |
| The production mix at full size with 20 machines killed, seed 22 | 2 run twice, 95 s after the fault | 0 |

## The verdict

The question is now: how much work *could* the engine have done that the gate does not know of?

- A prompt that has been counted adds what its count needed beyond its estimate. An image adds all its time, since no count covers its encoding.
- A prompt that has not been counted could have taken all the time since it came.
- The KV gauge bounds that: the engine cannot have read more than the memory that it has taken, plus the step in progress.

| Option for the uncounted prompt | |
|---|---|
| Assume at most four times the estimate, a token for each byte | Wrong for images, which the gate cannot size |
| The engine's prompt counter | vLLM adds a prompt only at its first token, so it says nothing during the one that matters. It does show a batch of embeddings moving, and is now read for that |
| Count the steps that other streams show | SGLang gives no tokens while it reads a prompt, so a long one would look like a slow engine |
| The KV gauge as it stands | Exact on an idle engine, useless on a busy one. A request on a busy engine at a fifth of its speed waited 3.02 s, against a limit of 3 |
| **The gauge plus what has been freed, since the request came** | Chosen. Shared prefixes make the gauge lower than the gate's own sum, so only its rise is used |

A request that lagged while it waited may also leave at its first token, when the count clears up the doubt. Without that, one in `slow-engines` was 0.07 s late.
That scenario now has 1 late request over six seeds at a tenth of the size, as before.

The estimate of the engine's speed is left to rise during a long prompt, which keeps new work away, and is put back when the count comes.

## Admission

The verdict alone does not stop lateness: whoever is admitted just before or behind the long prompt waits for it. Over six seeds of the first run:

| | Late | Run twice |
|---|---|---|
| The new verdict only | 83 | 0 |
| Room kept for doubtful prompts only | 2 | 10 |
| Both | 0 | 0 |

Room for 16,384 more tokens is over a second on a large instance. Keeping it for every stranger would leave an instance one prompt at a time on a site with a key for each user.
So an instance keeps it for about three prompts in 30 s, and never as a last resort, so nobody is refused for it.
It costs nothing that we can measure. On the production mix at a fifth of the size, the deepest cut that was firm averaged 235.6 kW with it and 234.9 without, over three seeds.
`overload` served 69,100 large tokens a second after this whole change and 69,000 before, over six.

Counting the prompt first, at `/tokenize`, would be exact. We did not build it: it prepares each image twice, in the process that serves the streams, and llama.cpp cannot do it.

## Less patience where the gauges speak

A request that had met silence used to get twice the time on its next engine, in case it was the cause, and at least all that was left of its 3 s. When a quarter of 20 large engines hung at once,
some answers moved to a second, idle hung one, and 14 of 80 runs had a gap of over 3 s. Plain text cannot still a KV gauge, so on an engine that has one the doubling now starts a silence later,
and the wait is the prompt's own target. None of the 80 runs then failed.

## Wrong guesses

- *A sender is known after three prompts.* The first three to be counted are the short ones. With doubt only until then, 22 requests were late over six seeds. Doubt now lasts
  while the learned bound is over a third above the mean.
- *Seed 22 was a long prompt too.* Its two requests had 22 tokens, and were moved just as they ended. In virtual time an answer that had finished stopped being read until the next sweep, so
  it seemed to have one token. A real gate would have read the rest. That was the simulator's fault, and is mended there.
- *The bound was too loose on a busy engine.* We tightened it twice before we saw that the verdict was being vetoed. The gate's own canary was counted as somebody else's request.
- An overdue prompt used to be presumed done, which opened the instance to more just as it was most behind. It now keeps the instance shut to all but last resorts, until a later prompt
  overtakes it or the gauge shows that it is not being read.

## A young kind's bound

The fleet's resold traffic had a few late requests that were sent in its first seconds. We guessed at dense text under a key of which nothing was known yet. But a stranger is safe: it is allowed 2 bytes a token.
The harm came once a little was known. Three prompts replace that allowance with a learned bound, and under a reseller's key the first prompts are a few tenants'.
A long prompt of a varied kind got the allowance back, but only from the kind's 50th prompt on, since a new kind's bound was taken to be wide enough. It is wide only beside its own mean.

We traced six prompts that put an answer behind its gate's deadlines. Each had 30,000 to 116,000 tokens, and a kind that had seen 11 to 50 prompts. In the worst, 11 prompts gave a bound of 56,138 tokens,
the engine counted 84,090, and an answer beside it was 1.19 s late.

The fix below added a third case to the rule for dense text. [One rule](#one-rule-for-dense-text) has since replaced them all. The receiver's test that this fix upset has passed since [grants changed](pricing-a-grant.md).

In it, a kind is young until it has sent 150 prompts, of the 200 that it remembers. Its long prompts keep a stranger's allowance, except as a last resort.

| Who keeps it, while there is a choice | Refused by `bench/goodput --virtual` at rate 10, seeds 1 to 3 | Production mix at 0.2, mean kW under an impossible command, seeds 41 to 43 |
|---|---|---|
| As before | 522 | 261 |
| Every prompt of 0.5 s ("Allow for dense text in every long prompt that has a choice") | 1,160 | 258 |
| A kind under 50 prompts, for 0.5 s of text that no instance has seen | 429 | 261 |
| The same under 190 | 518 | 261 |
| **Under 150, for 1 s of such text** | 522 | 261 |

Fifty prompts are too few: at full size, one kind's first 47 were so alike that it would not have counted as varied. On seeds 11 to 16 the chosen rule's goodput is the same as before, to the request.
Giving last resorts the allowance too tripled the refusals in 200 cold starts of 12 busy instances, from 5 to 15. The chosen rule has 2.

These are cold starts of one resold site at 0.2 for 8 s, on seeds 1001 to 1600, which played no part in the diagnosis or the choice:

| 600 runs, 5.5 million requests | Before | After |
|---|---|---|
| Late | 15 in 11 runs, by up to 0.91 s | 0 |
| Prompts over 2,000 tokens past their bound, beside another request | 438 | 70 |
| Refused | 0 | 0 |

The whole fleet's first 7 s on seed 17 had one request 0.20 s late, and has none.

The three largest of those 70 were in the small pool, whose answers start with half the slack. So we made the threshold the class's first-token time, where that is under 1 s.
The figures above predate that. With it, 67 seeds chosen for their late requests and passed bounds have nobody late and 23 such prompts, and goodput is the same.

The rule moves the test of an offer that rests on a limited receiver, whose least cut must be 0.9 of the offer. On seed 3 that went from 0.93 to 0.83.
Over 18 seeds its mean went from 0.95 to 0.94, and four were already under 0.9. We have not traced whether that is chance.

Prompts under the threshold can still pass their bound. So can a new tenant's under a key whose text has long been alike: eight such prompts after 300 others made 2 answers late. Of these rules, only the one that costs goodput covers that.
A kind that sends under a prompt in 2 s never stops being young.

## One rule for dense text

By then three rules widened a prompt's bound: for guests, for varied kinds and for kept contexts. Each guessed when a kind's record could not be trusted. But no record says who will use a key next.
In this design the gate gives **all text that its engine has not counted** the time for 2 bytes a token, less 0.15 s, which is the margin that deadlines keep anyway. So a short prompt's bound does not change.

The first wide rule doubled goodput's refusals, and this one does not. The likely reason is that routers judged length by the whole prompt, so each short turn of a long conversation was doubled. The gate knows what is new.

These seeds played no part in the choice, except in the first row, whose runs were picked because they had failed.

| | Three rules | One |
|---|---|---|
| Late in 17 resold cold starts at 0.2 that had any | 20 | 0 |
| Late in 150 cold starts, seeds 2001 to 2150, which include four of those | 4 | 0 |
| A new tenant's 12 dense prompts under a well-known key, on 30 instances at 75 requests a second, 12 seeds: late, refused | 58, 1 | 0, 3 |
| The same pool with 711 prompts of 4,000 to 60,000 tokens that are no denser than the rest: refused, and beside room | 0, 0 | **39**, 0 |
| That at 30 requests a second, 6 seeds | 0, 0 | 0, 0 |
| Refused by `bench/goodput --virtual` at rate 10, seeds 21 to 26. Rate 9 has none | 1,123 | 1,056 |
| Its median share missed there, and the worst | 0.89%, 1.81% | **1.01%**, 1.35% |
| Production mix at 0.2, mean kW under an impossible command, seeds 61 to 63 | 258.5, 259.9, 259.9 | 257.6, 258.7, 256.4 |
| Three of the fleet's sites at 0.05, seed 61: kW at 10 s, plain and resold. Nobody is late or refused | 97, 67 | 98, 67 |

So a busy pool refuses more beside long prompts, and the cut is 0.7% less. Goodput's median lies on its 1% line: on these seeds the benchmark prints 9 in place of 10, and on seeds 1 to 3 it prints 10.

The choice was made on three other seeds. These variants gave memory the allowance too, and were switches in one uncommitted build.

| Prompt work left to the margins | New tenant: late | Ordinary long prompts: refused | A surge of uneven density: late |
|---|---|---|---|
| Three rules | 20 | 0 | 14 |
| 0.08 s | 0 | 14 | 6 |
| 0.15 s | 0 | 10 | 2 |
| 0.3 s | 0 | 8 | 17 |
| 0.15 s, and 0.6 s for a last resort | 0 | 10 | 4 |
| 0.15 s, and no allowance for a last resort | 11 | 0 | 4 |
| 0.15 s, and three times its kind's spread for a last resort | 11 | 0 | 2 |
| **0.15 s, for time alone** | 0 | 10 | 15 |

Every variant that refused nobody made somebody late, since the two sorts of prompt look alike until they are counted. We chose the refusals.
Memory keeps the kind's bound, because a request that is not streamed is counted only at its end, and would hold twice its memory until then. That is an argument, and was not measured.

The surge (T3) is not fixed. Over eight seeds it had 32 late before and has 28; with the allowance for memory too it had 13. Its kind's bound is already about 2 bytes a token.
Each case that we traced followed a last resort, which chances up to 0.6 s of each prompt's bound.

The rule moves two fault tests, which miss about as often without it. Random faults on groups break a promise on 3 seeds of 60 before, and 2 after.
A site that is cut off with answers of uneven lengths has a late request on 1 seed of 24 before, and 2 of 21 after.

**This rule ships since 0.7.0**, with [fresh figures](bugs/X6306-a-new-tenants-dense-prompts.md). It was withdrawn at first. It is the commit "Allow for dense text in all that an engine has not counted", and is the better mechanism. Besides its refusals and its 0.7% of the cut, it failed five seeded checks in a full run:
a promise 11% too high, a cut of 0.6 kW given as 0.7, a figure 11% too low on groups, a cut with workers at 120.7% where 120% is allowed, and a state of `shedding` where `holding` was due.
Those look like misses that any change to admission moves between seeds, which we showed only for the groups. We would not loosen five checks on that guess, so the narrow rule went back in, and a new tenant under a well-known key stayed a known bug (X6306).

While weighing a budget for the groups' test, we played its failing seeds on four times the groups. Seed 28 then promised -77 kW at 30 s, for a true 48. That came from [a quiet spell](fleet-faults-by-promise.md#two-other-findings).

## Density belongs to the key

Of fifteen fleet runs at a fifth of the size, resold seed 51 had one request late, by 0.02 s. A prompt of 27,719 tokens had come 0.6 s after it, with a bound of 22,737.
We guessed at a last resort that chanced too much, or at a guest's way home. A print at the gate showed neither. The prompt's kind was a reseller's key with tools and a cap of 4,096, and its text had been alike for ten minutes.
The same key had sent far denser text all along, under other settings. Kinds are split by what predicts an answer's length, and that says nothing of a prompt's density.

| Option | Effect |
|---|---|
| A stranger's allowance for every second of unseen text that has a choice ("Try a stranger's allowance for all long unseen text") | It deletes the rule for young kinds. But the production mix at 0.2 offered 217 kW where it had 222, over seeds 71 to 74, and X6306's test still had 15 late |
| **Each kind allows for the densest long prompt of its whole key** | Only keys that have sent dense text pay. Resold fleets offered 984 kW on seeds 61 to 65, as they had on 51 to 55, and nobody was late |

One late request in five runs against none in five proves little, so the evidence for the fix is the trace and its test. A key's first dense tenant is still unforeseen.

## What is left

Nothing tells a frozen engine with no metrics from one that is reading. It gets time for the densest text, a token for each byte, and 10 s for an image. Longer work still looks like a hang.

Two allowances were at first too wide for such an engine. A prompt of 100,000 tokens got 31 s, though no prompt is longer than the context; it gets 16 again. And a request that may withhold its output kept its instance shut for as long as a whole context takes to read;
that now ends at the densest text. A plain request that is silent still does so, since nothing tells it from a prompt far past its estimate.
