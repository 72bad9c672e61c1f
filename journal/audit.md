# A second checker

## The problem

The scorer and the load generator grew up with the product. Drills use one client, `resume`, which retries well enough to hide a
router's mistake. And they restart few gates within one answer's life. So `e2e/audit` was written from the docs alone, with clients that
take the contract at its word. Its results are in [the earlier figures](earlier-figures.md#a-soak-and-the-audit).

## Can it fail?

Planted histories show that each rule fires, but not that a run reaches the moment that matters. So one build had two bugs put in:

| Bug | Found in one `faults` run of 70 s, with 4 large instances |
|---|---|
| A restarted controller votes for a peer whose log is behind | `command_lost`, `command_revived` and `status_stale`, from 16 s on |
| A router commits although another holds the key | 25 keys with two answers, and 10 more that ran twice |

## Found: restarted gates outvoted the one that remembered

Three gates keep each key, and a router stopped listening once two agreed. A restarted gate said "no such key" as firmly as an old one.
In the first `overload` run three repeats with a `Last-Event-ID` got 429; one had every token already. `resume` hid that by trying again.

The first checker missed the worse half, because it excused a second run after any machine's fault. Once it asked for a fault on the
machine that had the answer, a plain rolling restart showed 11 of 1,715 keys running twice. Now a young gate marks its vote as unsure.

## Found, and not cured: gaps when a machine dies under overload

With a quarter of an overloaded fleet dead, recoveries waited up to 5 s. The record showed new requests taking the room that freed up
between a recovery's searches. So an instance that refuses a recovery's last resort now refuses new work for 0.7 s.

| Two `overload` runs of 50 s, seeds 2 and 3 | Before | After |
|---|---|---|
| New requests admitted past an answer that had waited 1.5 s | 85 | 7 |
| Answers with a gap over 3 s | 12 | 7 |
| Longest gap | 4.9 s | 5.4 s |

A third pair, seed 1 for 90 s, went the other way: 11 such gaps before and 17 after. So the change makes recoveries outrank new work, and
there is no evidence that it shortens gaps. The guess that queue-jumping caused them was wrong. The likely cause is that the survivors must read every moved prompt again without
making their own requests late. [Keeping room for a machine](losing-a-machine.md) came later.

## Alarms that were limits

Three alarms changed the checker and not the product. A client without a key waits out its router's pause. A plain client that breaks off
inside a tool call gets `answer_failed` if the gate dies before it returns, and also if the gate restarts while it is away. Each is a stated limit.

One alarm was false. A request whose first try met a paused router keeps trying through 429s, and the checker counted that wait as a gap,
though nothing had accepted it. That is one of those 17, and it made four in a `limits` run. The wait for a first token now starts at the last 429,
unless a try had got 200 or an engine had started the request.

## Found: an answer moved from one hung engine to the next

With seed 41, two answers in `cut` waited 3.2 and 3.3 s, which was as long as their machine's simulator was paused. The engines' logs showed
their second start on that same machine. A gate learns that an engine has hung only from a request on it, so idle siblings still looked
healthy, and a request that has met one silence gets twice the patience. Seed 1 had shown no gap over 1.6 s.

Now the machine where an answer met silence is that answer's last resort. It is not barred, since it may have the only room.

| Longest gap under a fault, seed 41, one run each | Before | After |
|---|---|---|
| `cut` | 3.31 s | 1.82 s |
| `faults` | 3.32 s, excused by the audit's stalls | 1.75 s |

So excusing a delay by the audit's stalls can hide a real one on a busy machine.

## The last check

For 0.1.0, the plan was a machine for each drill, and the audit against a site on 13 more. No machines could be had, so everything ran on one.
Running three drills of a tenth of Larkspur beside the soak was a mistake: it spoiled the soak's second half, and the later drills' latency.
A fourth, `island`, was stopped at 40 s to make room, and run later. Attach mode passed once on loopback, against a site set up by the runbook with
public TLS: 4,367 answers, while a router and a machine were each paused and killed during a cut.

Earlier builds, with more CPU to spare, gave these:

| Run | Result |
|---|---|
| The six plans, seed 1 | No breach but 17 of `gap` in `overload`, of up to 5.2 s |
| The soak, seed 7 | All 89,651 requests completed, once each. 20 were late, one by 4 s on a router that was cut off. In one cut, with the controllers cut off twice, status was about 9 kW wrong for over 10 s. Seven cuts were firm. Controllers went from 33 to 37 MB |
| `kill-machines` with 100 machines | t90 was 16 s there too |

## Real partitions, and TLS

The audit's own site speaks plain HTTP on loopback, where a dead peer always says so. While no separate machines could be had, a site was built
by the runbook in twelve network namespaces on one machine, with public TLS, and so HTTP/2. Packets were dropped in silence. That found three bugs
which none of the local plans can reach:

| Found | Cause | Fix |
|---|---|---|
| Requests failed or were late for 2 s after a router came back from a loss of power | They went down the dead HTTP/2 connection. This was first put down to the audit's client, but `resume` had the same fault | `resume` closes the connection to a silent router |
| Four streams waited 6.6 s when their router lost power | With that connection's send buffer full, even a cancel waits. `resume` had not moved after 12 s in a test | The same: it moves in 0.9 s |
| A repeat inside a tool call got the final `answer_failed` from a router that reached no gate, while its own gate was well | The router asked whether the output could be continued before it asked whether it was itself cut off | It hands the request back |

The audit's plain clients then went over to HTTP/1.1, as the docs now advise. `resume` keeps HTTP/2.

It also found a limit that the docs lacked. For up to 0.7 s after a partition healed or a machine came back, a router had not yet redialled the
gate with a key's run, and ran the key again: 7 times in 32,621 answers. The runs on separate machines did not meet it, but nothing has cured it.

| Earlier run | Build, seed | Breaches |
|---|---|---|
| Namespaces, `attached-cut` | `83b1576`, 811 | 1 `failed` and 6 `late` (the dead connection); 2 `ran_twice`; 1 `shortfall_hidden`: `holding` with 9.3 kW at 10 s, when the true cut was 7.4 of 8.9 |
| Namespaces, `attached-churn` | `83b1576`, 812 | 6 `failed`, 11 `late` and 1 `gap` (the dead connection); 2 `two_answers`; 1 `ran_twice` |
| Namespaces, `attached-cut` | `b449057`, 9137 | 2 `failed`, 8 `late` and 4 `gap` (the three bugs); 1 `ran_twice` |
| Namespaces, `attached-churn` | `b449057`, 9138 | 1 `two_answers` |
| Separate machines, `attached-cut` | `b449057`, 9141 | None, in 8,197 answers |
| `cut`, `faults`, `limits`, `starve` | `83b1576`, 811 | Only the false alarm above |
| All eleven local plans | `b449057`, 9137 | `overload`: 15 `gap`, of up to 6.1 s. `upgrade`: 1 `two_answers`, when three of the four gates restarted between a request and its repeat |

The `shortfall_hidden` was not traced. Status read about 2 kW high for 7 s, after the leader was killed and a gate paused. That is within so small a site's noise.

## Can the power-loss check fail?

In the namespaces each controller had an ext4 image, and a loss of power kept only what had reached that image. 24 losses, each a millisecond after
an acknowledgement, lost none of 3,117. A build with the ledger's fsync turned off lost 62 of 596 in three. On separate machines, a file that
was written without fsync before each loss came back empty all 75 times.

Two attempts proved nothing. In one the script crashed, and took a full-disk run with it. In the other a deeper command was still in force, so every
new one got 409 and none was acknowledged. Count the acknowledgements before believing that none was lost.

## Every API, reasoning, calls and keys

The audit sent only chat, with one API key. It now draws each request's API, reasoning, withheld call and key. The keys share their
`Idempotency-Key` values on purpose. `e2e/audit/all` ran three times, at clock scale 1, on a machine whose load average was 60 to 140 on 32 cores.
The accelerators were simulated.

| Seed | Completed | Wrong, lost or misrouted | Broken promises about time |
|---|---|---|---|
| 1 | 17,741 | 0 | `overload`: 11 `gap`, of up to 5.1 s |
| 2 | 18,159 | 0 | `overload`: 8 `gap`, of up to 5.8 s. `starve`: 2 `ran_twice` |
| 3, after the fix below | 17,668 | 0 | `overload`: 7 `gap`, of up to 3.7 s |

With the nodes dealt to three "hosts" on loopback, each keeping its own timetable, 4,821 answers met 53 faults and broke no rule. That mode has not run on real hosts.

**Our load, or Ebbgate?** The audit's own stalls said nothing about the nodes, so it now reads how long the kernel kept each node's threads waiting for a core.
In the `overload` gaps that we read, that was at most 0.37 s, and some had no measurable wait. So those gaps are Ebbgate's: the limit above still stands.
The waits are printed and excuse nothing, because excuses have hidden a real fault before.

**Found: a gate took its own pause for a slow engine.** Answers ran twice 0.4 to 0.9 s into a gate's starvation. It takes three stalls to count as strained, and on waking from the first
the gate saw its answers behind and moved them. A test of the core showed `engine_slow`. Now an answer that has lived through a pause of its gate is no evidence
of slowness. `starve` showed it in two of three runs before, and in none of four after.

**Found: the upgrade from 0.2.0 broke status for good.** Chat lost nothing in that upgrade, and the unit tests were green. But `memory.bin` decoded in part, with no error, and left the power
estimator with no gains. Status was NaN, and so a 500, and the leader kept handing that memory on. `roster.bin` did not decode at all, since pools had become names. Both files now have
a migration, tested on files that the old binary wrote. Lengths and rates are not carried over: they were counted by pool, and are now counted by kind of request.
The second live upgrade completed all 1,954 requests, half of them through the old `ebbgate connect`, and the commands and evidence read back the same.
The audit's test of old data looks for just this, but needs `-old`, so CI skips it.

**False alarms.**

| Alarm | Cause |
|---|---|
| Reasoning started again unmarked, and a call came as text | The audit swapped an engine's template within one health probe, so its gate kept the old one's habits. It now restarts the gate, as a new revision would. It did show that the new rules fire |
| A 4 s wait for a first token, and a too-long prompt rejected inside a 200 | The plain client left any router that was quiet for 1.3 s, but a status now waits for the engine. And that prompt's first token was due after 21 s |
| A 3.5 s gap before reasoning started again | 3.3 s of it were a withheld call, before the fault |

Those three changes to the checker were reviewed afterwards. The first token's is sound: it excuses only a token that is on time. The other two were too wide.
Any second try could have its too-long error inside a 200, even after a refused connection; now only a streamed try that says it is a repeat.
Any silence before reasoning started again was excused up to the fault, even a stall in mid-reasoning; now only after whole reasoning, and only until the call was due.

**Tests that had changed with their code** were read against their old versions. Seven checks had been lost, and are back: a wait that ends beyond an island, a release that is under way when plans stop,
a lasting step of the clocks at the ledger, a follower's readiness without plans, the least wait on one stalled stream, prompts that cannot be continued, and a 6% bound on
the life table that had become 10%. vLLM's Qwen3 parser does read `enable_thinking`, as the simulator assumes; other parsers were not checked.

## Each local plan, at `f5cbb59`

`e2e/audit/all 3` on `f5cbb59`, on a busy 32-core AMD EPYC.

| `-plan` | What happens | Completed | Refused | Faults | Commands | Longest gap in a fault | Breaches |
|---|---|---|---|---|---|---|---|
| `calm` | A cut of 15% | 1,926 | 0 | 0 | 1 | | None |
| `cut` | The same, while all kinds of node fail | 2,154 | 57 | 22 | 1 | 1.6 s | None |
| `short` | A cut of 50%, which cannot be met, while controllers fail | 2,211 | 0 | 17 | 1 | | None |
| `faults` | All kinds of node fail, while two operators step and release commands | 2,462 | 12 | 62 | 143 | 2.5 s | None |
| `upgrade` | Rolling restarts, with the same operators | 1,796 | 130 | 21 | 150 | | None |
| `limits` | A capped key and very long prompts, while routers and machines fail | 1,872 | 408 | 25 | 0 | 1.8 s | None |
| `starve` | Routers and gates get a twentieth of their CPU | 1,569 | 75 | 9 | 0 | 1.2 s | None |
| `outage` | Every engine is dead for 25 s | 675 | 682 | 4 | 0 | | None |
| `overload` | Too much traffic, while routers and machines fail | 3,003 | 1,008 | 25 | 0 | 3.7 s; 5.8 s with seed 2 | **7 of `gap`**, and 1 excused |

The limits of promise 1 ended 40 more answers in an explicit error: 32 without a key died with their router, and 8 were on the dead pool.

## On separate machines, for 0.2.0

These are for `cf25db7`, with chat alone. Twelve AMD EPYC virtual machines, set up by the runbook with public TLS, at clock scale 1. Each node has one core, which a gate shares with
its simulator; the audit and the meter share two. In each run of 300 s, routers, gates and controllers are killed, paused and restarted, lose power, and are cut off.
Simulators are killed and paused too. The partitions last 5 s, and include an island of a router and a machine, all controllers at once, and links that work one way.

| `-plan`, seed | What happens | Completed | Refused | Faults | Commands | Longest gap in a fault | Breaches |
|---|---|---|---|---|---|---|---|
| `attached-cut`, 9241 | A cut of 15%, whose leader is killed just after the command | 8,125 | 67 | 46 | 1 | 1.8 s | None |
| `attached-churn`, 9242 | Two operators step and release commands | 8,099 | 30 | 46 | 596 | 1.6 s | None |

Another 16 answers without a key died with their router, and one broke off in held-back output.

### Power loss and full disks

On the same machines, a client gave or released about 20 commands a second, and then read each acknowledged one back through every controller.

| Fault | Acknowledged | Lost or changed |
|---|---|---|
| All three controllers lose power, and with it their unsynced writes. 25 times, each within 0.1 s of an acknowledgement | 2,408 | 0 |
| One controller's disk fills, then all three, twice. The second time they also lose power | 2,236 | 0 |

With one disk full, the other two carried on. With all full, calls got 503, and none of the 34 refused commands was recorded.
Acknowledgements resumed 0.2 s after room was made, with no restart.

## Each local plan again, at `b20e3f5`

One run of `e2e/audit/all 7`, with simulated accelerators, at a load average of up to 18 on 32 cores. **It failed in two of nine plans.** The audit never stalled, and excused nothing.
Completed and refused: `calm` 1,822 and 0, `cut` 2,038 and 48, `short` 2,086 and 0, `faults` 2,346 and 22, `upgrade` 1,666 and 156, `limits` 1,911 and 438, `starve` 1,482 and 60, `outage` 654 and 629,
`overload` 2,997 and 866. None was wrong, lost, misrouted or late, and the longest gap in a fault was 2.7 s, in `overload`. The limits of promise 1 ended 55 more in an explicit error: 49 without a key, and 6 on the dead pool.

| Plan | Breach | Faults under way |
|---|---|---|
| `cut` | 1 `shortfall_hidden`. 10 s after the command was first sent, the true cut was 7.7 of 8.7 kW (88%), and status said `holding` with 7.6. It passed 90% at 10.8 s, which was 6.8 s after the acknowledgement | All three controllers were dead for the first 4 s. Then the leader was paused for 3 s |
| `limits` | 1 `ran_twice`. A keyed Responses stream hung up near its end and asked again at once, with no `Last-Event-ID`. It ran again on the same healthy machine, and the client got one whole answer | One of the four gates was paused, and two had been killed and restarted since the request began. Probably no gate that could answer remembered the key; this was not traced |

Load explains neither: no router, gate or simulator waited over 0.03 s for a core in either span. Both fit limits that [the guarantees](../docs/guarantees.md) state.
The data of `b03519c` opened whole (`-run EarlierRel`), and each of the 20 scripts that reproduced a fault of that release exited 0.
One of them still printed a 503 for a new command, with one controller dead and a second restarted; it judges only the scheduled cut, which completed.

After the last fixes, `e2e/audit/all 8` completed 17,509 answers and passed eight plans of nine. `overload` had one gap of 4.83 s, which is not traced.

## The rules in detail, as of 0.6.0

### The audit

`e2e/audit` is a second checker, written from the docs, that shares no code with the product's scorer. Several kinds of client use every API while real nodes are killed, paused and restarted.
It then judges what clients and operators saw against the engines' logs and true power. Its tests plant a breach of every rule, to show that each can fail.

`go test ./e2e/audit` only logs breaches of timing, since a busy test machine causes them. With `-timing` they fail it. A second answer always does. So does a second run or a wrong status, unless the audit itself had one stall that is long enough to explain it.
CI runs a cut and a shortfall that way, and `e2e/audit/all` every local plan, in four minutes on eight cores. The script `e2e/audit/hosts` runs it on separate hosts, and its first lines give the steps.
