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

With a fifth of the machines cut off under many agents, half of eight runs refused 4 to 15 requests beside room, within 3 s (`TestAgentsOnRacksThatAreCutOffHaveNobodyRefusedBesideRoom`).

In four traces the instance had 1 to 1.8 s of slack and owed no prompt. It was probably keeping that for a moved context that had found no room, or for the next failure. We left that, since accepted answers come first.
None showed the [overdue tool call](../moving-answers.md#what-is-left) of an earlier trace.
