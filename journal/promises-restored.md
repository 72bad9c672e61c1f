# What became of each weakened promise

Up to 0.4.0, a failing run sometimes ended in a weaker promise, and some pages contradicted others. Each such place was listed, and compared with the code of 0.5.0.
Most were judged from the code, its tests and [the bugs' files](bugs), and were not run again.

**Restored** means that the bug is fixed and the stronger promise is back. **Known** means that [known issues](../docs/known-issues.md) lists it. **No fix** and **design** give their reason.

| Subject | What 0.4.0 said or admitted | Outcome |
|---|---|---|
| Keys | Each side of a partition may answer a key, as may a router that misses its registrars or a gate in a census | [Restored](sealing-answers.md). Known: K1, X4700 and X4754, each of which takes a split |
| | A finished answer's key gets a new answer if its gate dies, restarts or is silent | [Restored](bugs/K3-finished-answer-dies.md). Known (K10): every disk that knew the key is lost |
| | A key lasts 2 minutes on one page, and 3 on another | One rule: 2 minutes from the answer's end, or [from when a client first gets it](bugs/X4705-seal-dated-from-its-first-try.md). Design: it is then free |
| | Clients that share a key wait up to 30 s | [Restored](bugs/K8-shared-key-waits.md) to 3 s |
| | A reader that returns with more text fails, which the guarantees left out | Known (K4), and now in the list that they link to. [No fix](bugs/K4-brief-split-fails-a-reader.md) for a long split |
| | A refusal speaks only for its own try, so a second client can be refused after work began | Design: a router that reaches no registrar cannot know of the other try |
| Whole answers | A stream outlives its router only with a key and a client that reconnects, in Responses and Messages only `connect` or `resume` | No fix: the connection dies with the router. The client sees an error |
| | Work may be repeated, reasoning may restart, a continued answer may differ, and an unseen flexible one may change model | Design: the client gets one answer, from a model that its class allows |
| | An answer fails if its pool dies or has no room for 10 minutes, though "those that wait finish whole" | [Design](leads-of-requests-and-clients.md#when-an-accepted-request-ends-in-an-error): nothing can answer, or the request may never fit. A keyed one can be resumed |
| | Some answers cannot be continued, and an engine's own error or bad arguments end one that has begun | [Fewer now](bugs/R1-sampled-answer-not-repeated.md). The rest end in an explicit error: R1 is known, and the others are [design](leads-of-requests-and-clients.md#when-an-accepted-request-ends-in-an-error) |
| | A request fails after 32 quick breaks of its links, or a client gives up after 30 s without progress | Design: both stop a request that can never end. Time spent working [no longer counts](bugs/R4-working-time-used-patience.md) |
| | An answer ends at 64 MiB, where the changelog said 256; a slow reader is dropped | Design: it ends with `length`, and 256 MiB is for embeddings. Slow readers are [restored](bugs/R5-steady-slow-reader-dropped.md) |
| | With `stop` on vLLM, a moved answer counts some tokens twice | [Restored](bugs/R8-held-text-counted-twice.md), but for a few tokens after some moves, which are known (X4781 to X4783) |
| | "Nothing is migrated", yet answers move | Design: only for a fault or a stop, never for power. Known: a brief stall passes for a fault |
| | The right model answers only if engines name theirs truthfully | No fix: nothing else tells. A swapped engine is [restored](bugs/R2-swapped-engine-served-as-large.md) |
| On time | Answers on a starved node no longer "run once" | Restored. Known: a first long stall is taken for a failure |
| | A starved client, gate or router waits 15 to 30 s for a frozen peer | [Restored](bugs/T6-starved-nodes-wait-for-frozen-peers.md) where there is evidence, and otherwise known |
| | A node that is short of CPU or network makes answers late, as did a start from idle on 772 machines; a very slow network looks dead | Known (T6). The start from idle [no longer shows](bugs/T6-late-on-a-bad-network.md#a-jump-from-idle) in virtual time |
| | After a failure a token may take 3 s, and held-back or unstreamed output has no deadline | Design: a fault may cost time, and such output must be made again |
| | The 3 s fail for long contexts, full pools, pools of two, and failures in a row | Known. No fix, [for contexts](bugs/T6-late-on-a-bad-network.md#what-cannot-be-fixed) or [for full pools](bugs/T6-full-pool-cannot-be-read-in-time.md) |
| | A small, overloaded site misses the 3 s, and the drills pass only on their own seeds | Restored for [mass failures](bugs/T4-answers-yield-in-a-mass-failure.md) and [slow engines](bugs/T4-slow-engine-confirmed-by-old-work.md). Known (T4) for about [one hang in 1,000](bugs/T4-overloaded-site-gap.md) on the small site |
| | Silent streams, images and engines with no metrics wait 10 s or more, which the guarantees left out | [Partly restored](bugs/T6-silences-on-an-engine.md). The rest is known, and the guarantees point to it |
| | Behind a balancer, a hung router is left late, though the help text said 1.5 s | Known, and the help text says when it applies |
| | A change to far longer answers, or very dense text, makes others late | [Partly restored](bugs/T6-longer-answers-taken-on-trust.md), and otherwise known |
| | Requests on healthy machines are late when racks are delayed or cut off | [Partly restored](bugs/T6-late-on-a-bad-network.md), and otherwise known |
| | Readiness slows answers, on some traffic past `latency_allowance` | Design within the targets. Known past the allowance |
| Refusals | Keys are refused beside room, or a high priority before a low one | [Restored](bugs/T5-high-priority-refused-in-waves.md), but for a known few |
| | Agents are refused beside room when they start together, or four racks are cut off | Known |
| | "A site with room refuses nobody", yet caps, memory shares and room kept for a loss refuse | Design: a cap and a share are the key's own, and kept room keeps accepted requests on time. None serves power |
| | A stopping router "takes no new work" and "costs no request", yet takes it for 1 s and then gives a 503 | Design: a 503 is a refusal before any work. The pages now agree |
| Commands | A command is `missed` if every node restarts with no controller | [Restored](bugs/D9-command-missed-when-all-nodes-restart.md), for routers with a data directory |
| | Every command runs with no controller, but nodes know only 16 | [Restored](bugs/D9-only-16-commands-without-a-controller.md) |
| | With no controller a cut drifts, and there is no status | [Partly restored](bugs/C5-no-controller-after-traffic-changes.md), and otherwise known (C5). No fix for status: only controllers give it |
| | A cut ends early if clocks step and all hosts reboot | Restored if a gate or router lives through it. Otherwise known, with [no fix](bugs/D9-cut-ends-early-after-step-and-reboot.md) |
| | No change without a quorum; a majority's lost data is gone; a start waits for the others; a command waits for a baseline | No fix for the first two. [Design](rejoin-guard.md) for the rest: they cost time, to keep a right answer |
| | A node that hears nobody keeps its last plan, and one with no roster cannot serve; a stand-in's knowledge is old | No fix: they have nothing newer. Status gives the stand-in's age |
| | A gate admitted as a leader dies may open at the wrong time | [Restored](bugs/X1002-gate-follows-another-gates-slot.md) |
| | An upgrade stops all controllers, and old and new nodes cannot talk | Design: it costs time. A cut holds through the upgrade to 0.5.0, and [keys are served](bugs/X601-upgrade-refuses-keys.md) |
| | The first two ledger formats carry their damage over | No fix: they had no checksums |
| Status | It may say `holding` under 90%, or run ahead of a steep fall | Restored, [here](bugs/C5-holding-within-the-error.md) and [here](bugs/C5-fall-claimed-early.md). Known, with no fix, until the meter shows new load |
| | It is over 10% out near a zero cut, after an idle start or longer answers, in islands, or after steps of the meter | The guarantee is whole again, and [these](honest-status.md#what-is-left-by-cause) are known |
| | It is silent for over 2 s | [Restored](bugs/C7-status-silent-after-two-elections.md) for two elections. Known with a slow disk too |
| | A meter that is under 15% wrong goes unseen | No fix: the model is no more exact. Larger errors are [now found](bugs/X1203-meter-that-always-read-low.md) |
| | OpenADR has no report of a shortfall, and polls take time | No fix: the standard has no such type. `DEMAND` and `BASELINE` show it |
| | Status and settlement call a baseline "disputed" by different rules | Design, and the page on settlement now says so |
| The cut | The offer is false under bursts, and on Mooncake's trace | [Restored](bugs/C6-burst-wakes-an-instance-a-request.md). Mooncake was firm on three seeds at a tenth of the size |
| | The offer is false after traffic changes, and a bid can miss a spike | [Restored](bugs/C6-bid-misses-a-spike.md) for spikes. [Partly](bugs/C6-offer-after-traffic-changes.md) for the rest, which is known (C6) |
| | 1.2 MW is not always on offer, long answers leave little to cut, and traffic or lost racks can take the power back | Design: serving comes first, and status reports the shortfall. The run that took 10.5 s asked for more than its offer |
| | Small cuts, and some long holds, run too deep, though the changelog called them sure | [Known](bugs/X1004-small-cut-overshoots.md) |
| | With no meter, a cut runs 6 to 20% deeper | Design: nothing shows that cooling has followed, so it is not counted on |
| | "Held in full" is a mean, an interval is `met` at 95%, and readiness adds to the baseline | Design: these are the definitions, and each report [states its readiness](stating-readiness.md) |
| | A cut wakes the few engines that have an adapter | Restored: they stay open, and out of the offer |
| Scale | A certificate runs out on a detour | [Restored](bugs/S10-certificate-ends-on-a-detour.md) |
| | A router uses 1,000 gates, yet may ask all; a plan's age is not signed | Design: the limit is on placing new work, and nodes with a certificate are trusted |
| | Ten times Larkspur, a paused follower's fix, holds of hours, GPUs, real meters and Kubernetes were simulated or never run | Still so, as [the README](../README.md#limits) and [the open leads](open-leads.md) say |
| Wording | Pages disagreed on whether a wider allowance raises the offer, silent instances get work, reasoning streams, unknown fields pass, heartbeats start, secrets reload, and how much CPU is saved | Each now says what the code does, or what was measured |
