# Three needless moves, and one that was missing

All figures are from simulated accelerators. Each move was traced by printing the cause with which the gate ended the run. We had guessed that the watch for hung engines made all three, and it made none.

| Seen | Cause | Fix |
|---|---|---|
| FS13: beside agents, `spread` ran a prompt of 94,000 tokens twice | `cache_missed`. A prompt of 90,000 tokens was ahead of it. That took 44 steps, or 0.8 s beyond its prefill, and the only other answer was in a tool call, so no stream showed those steps. The overrun was blamed on the cached prompt | The steps that reading needs are deducted whether they are shown or not |
| FS9: with a wake of 150 ms, an answer moved just after its first token | `engine_slow`. The wake doubled the time of a short prompt. It also made the account take the engine for two to three times too slow | Up to 0.2 s after an idle second is taken out of the engine's time |
| FS10: with prefill workers, a moved answer ran three more times | `prefill_failed`, in virtual time only. A real gate confirms a fetch by its stream's first event. The virtual one waited for a shown token, and a tool call has none | The virtual gate confirms at the first token, shown or not |

Our first fix for the wake credited any first token that came 50 ms late. That hid dense prompts and cache misses from the measure of speed, and moved 24 of the golden runs.
A wake is now credited only if 0.1 s is left after the prompt's whole length and its steps.

That credit was at first added to the margin for calling an engine slow, so a request left a truly slow one up to 0.2 s later. CI found the cost on one seed of `admission/slow-engines` at scale 0.027.

| Seeds 1 to 144 | Runs with a late request |
|---|---|
| 0.7.0, or no credit | 0 |
| The credit always | 8, by up to 0.05 s |
| The credit only if the engine is then at its last known speed | Seed 8 was still late, of the first 9: its engine was known to be slow |
| **The credit only if the engine is then at a healthy speed** | 0 |

On the next 144 seeds that rule had 2 such runs, which are late with no credit too, and 0.7.0 had 1. With `idle_clock: low`, two workloads had no needless move on 40 seeds each.
Learning whether each engine sleeps was not built: an instance that a cut has closed may wake for the first time when it is already slow.

A wake also used three quarters of the delay that is allowed before a cached prompt is taken to have missed. That clock now starts once the engine must be awake, so a true miss just after an idle spell is noticed 0.2 s later.
On eight instances with `idle_clock: low` and one request a second, in conversations, 16 of 40 seeds had a needless move at first. One did after the fixes in the table, and none after this.

A prompt that is far denser than its estimate can still be blamed on a cached one behind it (B4 in the known issues).

## A request that its engine defers

vLLM can pass over a waiting request for ever, as when a block of its prompt is being copied (PB6). A plain stream left, since it lagged. An unstreamed request, or a stream with tools, waited for 600 s.
Gauges give only the number of waiting requests, so the hard part is to move the right one.

| Option | Why not |
|---|---|
| Move any silent request that later ones have passed | Every long unstreamed answer is passed by short ones |
| The same, if the engine has a queue | A queue that is served in order would move its longest running answers, one after another |
| Compare the engine's count of tokens with the streams | It says how many unstreamed answers run, but not which, and only vLLM has an exact one |
| **Count the waiting requests that the order cannot explain** | A request that came before the last one served has left an orderly queue. Five scrapes with a surplus, and eight later requests served, move the one that came as the queue filled |

A stream needs no surplus, since it shows its wait by never opening. Canaries stand in for later requests on a quiet engine, and on one whose answers are all unstreamed.
On a mock the request is now answered in 4.4 s. An unstreamed answer that came within about a second before the deferred one, and still runs 4 s later, is moved in its place first.
