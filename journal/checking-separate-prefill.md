# Checking groups and separate prefill

This is a check from outside: a record of what clients sent and got, judged by a checker that shares no code with Ebbgate. Accelerators were simulated, and vLLM 0.10.2 ran on CPUs.

## The promises

| Promise | How it was judged | Result |
|---|---|---|
| One whole answer, from the request's own context | Every token's number and tag, and every repeat of a key | Held in the records. Fault 3 was a way to break it |
| A refusal comes before any work, at either leg | Engines' logs | Held |
| A worker and its decoder share a site, revision and adapter | Engines' logs, through a rollout, and with one worker that lacked the adapter | Held |
| No blocks stay held | Each worker's gauge, after the load had ended | Held, but for fault 2 and the stated limit below |
| `kv_transfer_params` reaches no client | Every event and error | Held |
| `usage` covers the answer, and `cached_tokens` is the worker's | Every whole answer | Held |
| A client gets what one engine would have given it | Real vLLM, asked both ways | Faults 1, 2 and 4 |
| Tokens are on time, with gaps of at most 3 s after a fault | Clients' clocks | Held on real processes, but for the cases below. Fault 5 |
| Feeds, leases and status work as without workers | True power | Faults 6 to 9 |
| An impossible layout gets a clear error | Ten configs and six sets of flags | Held |

## The records

Each had two sites of real processes, 50 ms apart, with four workers and four groups of four ranks in each. Clients used all four APIs that generate, streamed or not, with tools, shared prefixes and waiting keys.
They had no key, a private one, or their own. Some resumed, shared a key or repeated it later, and about a fifth left at a random moment of the handover.

| Record | Calls | Faults |
|---|---|---|
| 1 | 2,550 | A worker, its gate and a router killed; a worker, a decoder's machine and a router paused for 12 s, which outlasts both timers; a decoder hung; a gate stopped |
| 2 | 4,217 | A cut of the whole offer, with faults at the peer; a feed's scheduled ceiling with no controller |
| 3 | 4,038 | A cut; all workers and half of the groups lost at once; engines that refuse, fail or slow down |
| 4 | 3,105 | A canary, and then a whole rollout, with a cut and kills in the middle |
| 5 | 1,652 | An adapter; groups that pick their own ranks; a group killed; a worker hung, and one restarted at once |
| 6, 7 | 3,711 and 1,986 | Much as 2 and 1, after all the fixes. The link between the sites was also cut |

The errors that clients got were those that the guarantees name, such as a caller's key with no quorum. Such keys' answers also waited for the quorum to end. Eight requests were refused for lack of room, with all workers lost or as a quorum came back.
Otherwise one gap was 3.9 s, while the only small instances of a revision were dead for 3 s.
Two first tokens were 0.6 and 1.2 s late on a worker that had just become four times slower.

## What was wrong

| | Fault | How it showed | Fix |
|---|---|---|---|
| 1 | **A chat with `echo: true` made its decoder exit.** vLLM then scores the prompt, though no logprobs are asked for, and it has no scores for blocks that it fetched | Real vLLM | The decoder reads such a prompt itself |
| 2 | **A `tool_choice` that requires a call** failed at the worker, since one token is not a call. The error names no blocks, so they stayed for 120 s. With a reasoning parser, a named tool gave the client a 400 | Real vLLM | Calls of one token leave the choice open |
| 3 | **An unstreamed request could trust a fetch past its deadline.** The check ended once a run had `opened`, and such a run is presumed to have when its first token is due. A second timer remained, but it starts later and stops in a pause | Reading, then a unit test | Only a token or a confirmed fetch ends the check |
| 4 | Freeing a context could give a bystander a 400, "Already borrowed". The release truncated its prompt, which changes a setting of vLLM's one tokenizer | 1 of 1,080 answers, beside 714 clients that left. Then 0 of 1,069, which alone proves little | A release brings its own template |
| 5 | The bound on work at a peer used the decoders' profile, which leaves out the prompts that workers read | Virtual time: losing the peer made 297 late and 87 refused, and then none. The mean cut fell from 27 to 23 kW | It uses the workers' speed |
| 6 | No feed's ceiling capped a worker | Below | Workers share a feed's power as canaries do |
| 7 | Leaders weighed a lease by that same profile, and routers did not. A site sent 1 request a second on a lease of 20, and 93 of 102 waits that ran out were refused beside that room | Record 2 | Already found and fixed with the fleet's scenario. In record 6, 26 of 30 such waits went to the peer while the link was up |
| 8 | Status counted a key's second client as late, about 2% of answers here | Record 2, in which no client saw any | It has no target |
| 9 | In virtual time a feed counted a worker's hosts as a whole group's | A feed of all machines drew more than its site | Count them once |

Faults 5 and 7 have one cause: `Pool.Typical` no longer says how long a prompt takes to read. Any new use of it needs that thought.

### Choices

For fault 2, `tool_choice: none` would spare the worker all parsing. But one of vLLM's flags then drops the tools from the prompt, and a decoder with a longer prompt than its worker's exits.
Never handing such requests over would give groups all the long prompts of agents. So the choice is left open, and if the worker rejects that, the decoder reads the prompt. These were compared on paper.

For fault 4, the plain message "x" would do without a template or truncation. But a template may add a long default system prompt, and the decoder would exit for the same reason.

For fault 6, these are the highest 10 s means on a feed with 16 of 40 workers and 7 of 20 groups, on one seed, with fault 9 mended in both. Nobody was late or refused.

| Requests a second | Ceiling, kW | Before | After |
|---|---|---|---|
| 90 | 90 | 91.8 | 88.8 |
| 150 | 110 | 114.9 | 109.2 |
| 150 | 90 | 100.9 | 92.6 |
| 150, saving power | 90 | 97.1 | 85.2 |

## Real vLLM

Thirty-three kinds of request were put to a worker and a decoder, and to the decoder alone, streamed and not. That found faults 1 and 2 in its first minute. The simulator could show neither, since it was written from the same reading of vLLM as the gate.

All of the comparisons in `e2e/vllm/answers` were also run once with a worker in front and every prompt handed over: over 3,000 answers, of which over 2,000 moved, with the check of a moved answer's ids. All passed.

## Wrong guesses

- That the lease of record 2 was small. Status gives it as a share, and 1.07 meant all of the work.
- That workers explained a feed at 150 kW under a ceiling of 90. Most of that was fault 9, and the first test of fault 6 passed without its fix once that was mended. It now has a lower ceiling.

## What is left

[A later pass](what-separate-prefill-left.md) took up the first three of these.

- Contexts stay held until vLLM's timeout if their worker's gate dies. That is a stated limit.
- On small sites, bursts of prompts can take a cut under 90% for a moment. With 120 instances, 60 kW was not firm though 74 was on offer, and the mean was 70. Status was 3 to 5 kW low at 10 s in three runs. This was not studied over seeds.
- A peer is granted room on workers that a feed has capped.
- A client that leaves during a fetch has its context freed twice, and the worker logs an error: 113 for 714 such clients.
- Not run: replacing a machine under a new name, one rank's death on real vLLM behind a worker, and adapters or images on real vLLM.
