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

**The fix below does not ship yet (X6304).** It is the commit "Allow for dense text in a young kind's long, unseen prompts". It adds a third case to the rule for dense text, where one rule for when a kind's bound can be trusted is wanted, and it fails a test that is described below.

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

Prompts under the threshold can still pass their bound. So can a new tenant's under a key whose text has long been alike: eight such prompts after 300 others made 2 answers late. Only the rule that costs goodput covers that.
A kind that sends under a prompt in 2 s never stops being young.

## What is left

Nothing tells a frozen engine with no metrics from one that is reading. It gets time for the densest text, a token for each byte, and 10 s for an image. Longer work still looks like a hang.

Two allowances were at first too wide for such an engine. A prompt of 100,000 tokens got 31 s, though no prompt is longer than the context; it gets 16 again. And a request that may withhold its output kept its instance shut for as long as a whole context takes to read;
that now ends at the densest text. A plain request that is silent still does so, since nothing tells it from a prompt far past its estimate.
