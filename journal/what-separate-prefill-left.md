# What the check of separate prefill left

[That check](checking-separate-prefill.md) ended with some leads. Figures here are from virtual time on simulated accelerators, unless they name vLLM.

## A false offer

On 40 workers and 80 decoders with prompts of 2,000 tokens, 60 kW was once not firm with 74 on offer. That run was in virtual time, so no host was to blame, and 11 of 100 other seeds did the same.
In the run that I traced, the cut arrived on time, and a minute later fell under 90% for half a second.

The planner put the noise at 4.3 kW, and true power had 5.9 and 6.5 on two seeds. Its model said 6.0, nearly all from bursts of prompts at the workers. But past errors had scaled that variance by 0.5 to 0.7, where 0.5 is the least allowed.
They are measured on workers' reports, each a mean over a fifth of a second. I take that smoothing, and noise that steering itself adds, to be what they miss; I did not measure the two apart.
Past errors may now raise the workers' part of the noise, but not lower it. A site with no workers is unchanged.

| Site and command | Seeds | Not firm | Too deep | Offer, kW | Mean cut, kW |
|---|---|---|---|---|---|
| This one, 60 kW, before | 101 to 160 | 7 | 8 | 72 | 73 |
| After | | 0 | 56 | 67 | 79 |
| `separate-prefill` at a fifth, 190 kW, before | 1 to 6 | 0 | 6 | 163 | 205 |
| After | | 0 | 6 | 158 | 211 |
| At full size, 950 kW, as first measured | 21 to 25 | 0 | 1 | 885 to 939 | |
| After | | 0 | 3 | 878 to 931 | 972 |

Seeds 1 to 40, on which I found the cause, went from 4 not firm to none. The price is that the small site is now nearly always too deep.
From 90% of that command to the bound on its deepest second there are only five deviations of noise, so I expect no margin to meet both reliably. The scoring puts firm first.
The commit before "Keep a margin for workers' whole bursts, and lease no capped worker" has the other choice.

The trace also showed status warning of wrong sensors in 779 of 800 samples. A worker's reading, over a second, was compared with its load over a fifth of one. It is now called wild only if no load would explain it.

## A decoder with no connector

vLLM only logs a warning, and reads the prompt itself. These were compared on paper, and the last was built.

| Sign | Its drawback |
|---|---|
| A first token that takes as long as reading | A busy decoder or a slow link looks the same, and the harm is done by then |
| `cached_tokens` | It needs a flag, and comes only at the answer's end |
| The worker's blocks are not freed | Its gauge does not say whose they are |
| Parameters that name no worker | A decoder that has a connector waits for ever, or exits |
| **Ask the decoder to act as a worker, for two tokens** | It keeps one block until vLLM's timeout, once for each start |

The call is made after a worker's first reply, and not at the decoder's start. So no engine is sent it unless its pool is known to speak the protocol.
The requests then in flight are placed again, and another decoder frees their contexts, if any has a connector. vLLM 0.10.2 gave the right verdict with and without one.

## Contexts that outlive their gate

The second option below [was built later](bugs/X4903-contexts-outlived-their-gate.md). A worker that is still reading when its gate dies aborts the call, and a decoder that has begun to fetch finishes. What stays is a context whose client or decoder failed in the last 10 s, or whose reply died with the gate.

- **The router or the decoder's gate could release it.** Neither can tell a dead gate from a dead machine, and a fetch from a dead engine can make a vLLM 0.10.2 decoder exit. That would move a whole group's answers to save some memory for two minutes.
- **The gate could keep contexts on disk.** Its successor would have to know that the engine had not restarted too, for the same reason. Every handover would also pay for a write.

Neither helps if the reply died with the gate, since only that names the blocks.

## Waiting jobs on groups

`waiting/jobs` on groups of four was slow to simulate because the pool is overloaded: at a fiftieth it starts 29 jobs a second of 36, so the backlog only grows. Part of the cost was the product's.
A gate tells a refused request if room is about to come, and the request then searches again every 80 ms. Requests from the backlog did so too, outside their queue's window. They now go back to the queue.

| From 15 to 30 s | Refused proposals of jobs | Jobs admitted |
|---|---|---|
| Before | 457,000 | 430 |
| After | 142,000 | 435 |

Most of the rest is a floor of one search for each router's tick. Scaling a scenario keeps its 40 routers, so five groups still get 8,000 proposals a second. Backing off further would leave freed room idle for longer, and was not tried.

## Allowances in tests

| Allowance | Now |
|---|---|
| Any large instance's fault excused a prompt that no decoder took up | In virtual time, only a fault on its own decoder. On real processes, one on a decoder that began from 12 s before the reading until 1 s after |
| `separate-prefill` need not be firm | It must be, and was in all the runs above. It may still be too deep, by under 20%; the six seeds reach 14 to 18% |
| Any number of fault schedules could understate a short cut | A budget of 4 in 120. Three of 60 had before, and one of 60 did now, with no other finding under the stricter scorer |
| Any number of needless refusals in overloads with workers | Under 0.5% of all refusals. Four seeds had 0.17 to 0.26% |
