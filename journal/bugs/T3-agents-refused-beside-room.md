# T3 (open): coding agents are refused beside room

**Found by** the project's own drills. The engines are simulated.

## Many start together

Six first prompts of 40,000 tokens come within 2 s, to 12 instances of light chat, and 2 to 5 are refused (`TestAgentsThatStartTogetherAreServedByAPoolWithRoom`).

**Cause.** A new sender's prompt may be twice its estimate, so it needs an instance whose every answer can wait 5.7 s. That takes over 3 s with no new request, and the prompt waits for 2 s.

**Tried.** One instance saved slack for each waiting prompt, and sent short requests to the others. The prompt waited for up to 80% of its first token's time.

| Instances, requests a second, agents | Refused, on three seeds | With saving, on four |
|---|---|---|
| 12, 60, 6 | 3, 5, 2 | 1, 2, 2, 3 |
| 12, 100, 8 | 8, 8, 8 | 8, 8, 8, 8 |
| 40, 200, 20 | 14, 5, 9 | 11, 4, 5, 3, and two were late |
| 40, 100, 50 | 16, 25, 25 | 15, 19, 18, 18 |

It gained little, made some late, and took up to 2,700 proposals for a request. It was not kept. Having the engine count such a prompt first would halve the slack that it needs, and was not built.

## Racks are cut off

With a fifth of the machines cut off under many agents, half of eight runs of 0.6.0 or earlier refused 4 to 15 requests beside room, within 3 s (`TestAgentsOnRacksThatAreCutOffHaveNobodyRefusedBesideRoom`).

In four traces the instance had 1 to 1.8 s of slack and owed no prompt. It was probably keeping that for a moved context that had found no room, or for the next failure. We left that, since accepted answers come first.
None showed the [overdue tool call](../moving-answers.md#what-is-left) of an earlier trace.

Most such refusals now come from [LA1's rule](LA1-evicted-answers-wait-beside-idle-engines.md) that an instance takes no new work while a stalled answer needs its slack.
These are 15 traces from seed 91000, with no command. The code is in the commit "Try small changes for the open bugs of admission and the planner".

| Rule | Refused beside room, and in how many runs | Completed | Late | Longest gap of a run, mean and worst |
|---|---|---|---|---|
| **As shipped** | 508, in 12 | 140,281 | 63 | 11.7 and 19.3 s |
| Without that rule (`noshut`) | 34, in 4 | 141,581 | 50 | 13.7 and 21.4 s |
| No last resort yields to a moved answer (`noyield`) | 14, in 3 | 142,154 | 51 | 13.6 and 21.8 s |
| A short last resort may take the time that is kept for a loss (`noloss`) | 499, in 12 | 140,264 | 63 | Not measured |

The first two trials end nearly all of the refusals, and fewer answers are late. But the longest pause grows by 2 s, and without that rule evicted answers paused for up to 66 s. Accepted answers rank first, so none was kept.
