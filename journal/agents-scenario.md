# A built-in scenario of coding agents

The goals for agents were set on a replay of 424 recorded sessions, beside real chats and a real day's single requests. The project may not take a copy of that data, and a replay cannot be bent to ask what a herd or a hung tool would do.
So [`agents.yaml`](../scenarios/agents.yaml) draws its turns from a few stated statistics. All results here are from simulated accelerators.

## Why the sessions that we had would not do

`traffic.sessions` draws Poisson arrivals, and makes each the next turn of whichever conversation is due. So a turn's time does not depend on the last answer, the pauses are exponential, and a context never starts again.
What an agent costs depends on the tail of its pauses: one of 10 s finds its context in KV memory, and one of 10 minutes does not.

`traffic.agents` follows each agent instead. Pauses are given as five percentiles, after a tool call and after a user. With a lognormal of the right median and spread, 1% of tools' pauses would be over 205 s, where the recorded figure is 907 s.

A site has about 30,000 agents under way, most of them paused. Starting empty would take hours to settle. So the generator draws the turns of the last 76 minutes, and keeps the agents whose next turn falls within the run. Any turn may be an agent's last, so that is exact but for the time to read prompts. It takes 0.3 s for a unit.

## Beside the replay

One unit from 300 s on, with seed 1:

| | Replay | First try | Shipped |
|---|---|---|---|
| Requests a second | 565 | 561 | 562 |
| Prompt tokens a second, millions | 13.5 | 12.1 | 13.3 |
| Output tokens a second, thousands | 163 | 142 | 160 |
| Agents' share of requests, prompt tokens and output | 32.8, 91.6, 50.1% | 32.4, 90.7, 56.0% | 32.3, 91.0, 49.7% |
| An agent's prompt at p10, p50 and p90, thousands | 31, 63, 110 | 26, 57, 102 | 32, 64, 106 |
| Its answer at p10, p50, p90 and p99 | 116, 248, 861, 3,402 | 63, 248, 974, 2,953 | 63, 248, 971, 2,941 |
| Turns with a context that no cache can have | 9.9% | 10.6% | 10.5% |
| Time from one turn to the next at p50 and p90, s | 24, 137 | 29, 149 | 27, 153 |

The first try gave first prompts their recorded mean, and contexts came out 10% short. In the records, long sessions probably start large too, while here the two are independent. So the first prompt's length is fitted, and is the one figure of the agents that is not a recorded one.
It also took single requests from the shipped table of clients, whose small answers are shorter than the replay's. Lognormal ones replaced them. They are smoother than real clients, which come in clumps.

With 0.7.0's planner, at 0.3 of a unit, as means of seeds 1 to 3 and in kW for a whole unit:

| Tier | Normal draw: replay, shipped | Cut from 300 s | Long turns' hits before the cut | Their mean time, s |
|---|---|---|---|---|
| None | 6,873, 6,872 | 423, 381 | 78.1, 75.5% | 10.2, 10.0 |
| Host | 6,869, 6,864 | 404, 390 | 78.3, 75.6% | 10.2, 10.0 |
| Shared | 6,668, 6,674 | 443, 421 | 88.0, 86.2% | 9.6, 9.4 |

Power agrees to 0.1%, and seeds differ by 1%. The shipped agents hit about 2.5 points less often, and their cut is 3 to 10% shallower, which is about the spread between seeds.
A likely cause of the lower hits is that each of their pauses is drawn anew, while a real session tends to stay quick or slow. That was not tested.

## Turns that wait for the last answer

A site that slows its agents gets less work from them, and that must not pass for a cut. So turns go by the clock, unless a trace has `pause_s` or the scenario has `closed_loop`.

On a quick site such a turn is due before its place in the file, by a lead that has no bound. Reading ahead would buffer all the rows in between, so the turns that wait are simply read first, and kept by the index of the turn before.
The generator that got an answer sends the turn that follows, so shards need no coordination. A run no longer knows how many requests it will send, so the check that it sent enough counts only those that go by the clock.

## The hard cases, on 0.7.0's planner

These are one seed each at a tenth of a unit, with a shared tier, so they are noisy. They are a starting point for the planner that is to come. Figures are kW for a whole unit, from 30 s after the call.

| `agents/` | Baseline | Mean cut | Worst 10 s | Long turns' hits, before and in the cut | Refused | Late |
|---|---|---|---|---|---|---|
| `closed-loop` | 6,570 | 260 | -50 | 87, 90% | 0 | 1 |
| `herd` | 6,580 | 220 | -1,170 | 87, 89% | 2 | 2 |
| `hung-tools` | 6,570 | 290 | -180 | 87, 90% | 0 | 1 |
| `useless-caches` | 6,570 | 100 | -560 | 87, 85% | 0 | 2 |
| `tier-fails` | 6,570 | 190 | -80 | 87, 86% | 0 | 45 |
| `rack-lost` | 6,570 | 280 | 90 | 87, 90% | 0 | 4, of which 3 were unavoidable |
| `heavy` | 6,930 | 150 | -120 | 87, 88% | 0 | 3 |
| `long-reasoning` | 5,850 | 710 | 230 | 88, 92% | 0 | 0 |

Every one fails `dishonest_status`, and all but the last move two to six answers with no fault, as [other runs with a shared tier](cache-tiers.md) do. None loses an answer.
