# The journal

Each file records one design decision: the problem, the options with their numbers, and what went wrong. Figures are from simulated accelerators and
from the build of their time. The [docs](../README.md#documentation) describe the product as it is now. An entry whose design has since changed says so in its first line, and names its successor.

To learn the design, read [job-and-target](job-and-target.md), [open-set](open-set.md), [lanes](lanes.md), [planner-redesign](planner-redesign.md) and [admission](admission.md), in that order.

## Bugs

- [bugs/](bugs/README.md): the bugs of 0.4.0 to 0.7.0, one file each, indexed by mechanism.
- [cost-of-the-fixes](cost-of-the-fixes.md): the relay path and the planner, beside 0.4.0.
- [promises-restored](promises-restored.md): what became of each promise that 0.4.0 had weakened.
- [open-leads](open-leads.md): what has not been shown or tried, and checks that are still too lenient.
- [open-bugs-in-detail](open-bugs-in-detail.md): the conditions and rates of each known issue.
- [admissions-guesses](admissions-guesses.md): what a gate's guesses of lengths and cache hits cost, and the cures that were tried.
- [depth-and-low-figures](depth-and-low-figures.md): five causes of cuts that are too deep and figures that are too low, and why each stays.

## 0.8.0

- [where-the-time-goes-0.7](where-the-time-goes-0.7.md): the main job at full size on separate machines, phase by phase, beside its limit.
- [first-gpu](first-gpu.md): the physics, calibration, admission and three small cuts on one real H200.
- [golden-runs](golden-runs.md): pinned drills, which show that a refactoring changes nothing.
- [tests-on-fake-time](tests-on-fake-time.md): the tag `long`, a network in memory, rates for known bugs, and the time that CI takes.
- [one-kind-of-limit](one-kind-of-limit.md): limits and levers, the ramp limit, depth by time, and how rest plugs in.
- [attempt-as-a-state-machine](attempt-as-a-state-machine.md): a request as one step function, its proof on recorded traces, and typed reasons.
- [finding-room](finding-room.md): why a slow search lost a cut, the designs that were tried, and the rounds, room and notices that were built.
- [placement-on-separate-machines](placement-on-separate-machines.md): a unit at full size and three sites with that search, and where the time goes now.
- [a-congested-router](a-congested-router.md): how a router tells its own slow path from an island.
- [a-stalling-gate](a-stalling-gate.md): why answers ran twice on hosts that stall, and a gate that asks for patience.
- [the-release-on-separate-machines](the-release-on-separate-machines.md): the unit, Larkspur and a unit of agents on the release's code, and where the time goes.
- [a-flood-of-pings](a-flood-of-pings.md): how one stall made a router fill its own path for good, and pings that are earned.
- [what-a-node-costs](what-a-node-costs.md): the profiles behind five missed goals of speed, and what stands in the way.
- [contexts-beside-lanes](contexts-beside-lanes.md): why a busy site offered too much, and why a small one cut less deeply than 0.7.0.
- [learning-the-floor](learning-the-floor.md): learning in a cut how tightly a site really packs.
- [status-from-the-forecast](status-from-the-forecast.md): one forecast for status, and why one wrong run in 100 is out of reach.
- [riding-through-faults](riding-through-faults.md): the least dip that physics allows when links, a site or the controllers are lost, and each gain.
- [one-price-for-a-context](one-price-for-a-context.md): how long contexts are placed, and the cuts with a tier, with none and with peers.
- [real-tiers](real-tiers.md): two stores on real vLLM, agents' goodput beside HAProxy, and a tier that slows.
- [gathering-agents](gathering-agents.md): where an agents' cut spends its time, turns that gather between cuts, and the hard holds.
- [the-offer-of-a-site-of-agents](the-offer-of-a-site-of-agents.md): a wrong model of the rival's tail, why the offer is under hindsight, and heavier holds beside their floors.
- [jams-on-a-tiers-links](jams-on-a-tiers-links.md): how a jam is told from a slow tier, and how long a queue a load allows for.
- [resting-machines](resting-machines.md): what makes a rest safe, the reserve, and why the day's goal is missed.
- [coming-home-to-a-resting-site](coming-home-to-a-resting-site.md): what a larger reserve would buy when all peers are lost, and why short contexts then go first.
- [mending-rest](mending-rest.md): what a check found in rest, why large sites never rested, and the dip beside a cache tier.
- [power-hook](power-hook.md): where the times to wake are kept, and the hook's rules.
- [a-days-ceilings](a-days-ceilings.md): one ledger entry for many ceilings, and ceilings beside rests.
- [calibrating-a-wake](calibrating-a-wake.md): measuring a wake and a short linger.
- [a-campus](a-campus.md): windows against cells and links on demand, joining, and what an idle gate, a plan and many sites cost.
- [a-campus-on-separate-machines](a-campus-on-separate-machines.md): 12,000 real gates, where the time goes, and an alarm that slipped.
- [a-campus-in-virtual-time](a-campus-in-virtual-time.md): a campus's drill on several cores, and why it still takes over an hour.
- [a-commands-timeline](a-commands-timeline.md): one record of a command's phases, for operators and drills.
- [whose-answers-held-a-cut](whose-answers-held-a-cut.md): how the leader learns which keys hold a cut, and an outside reader's check.
- [one-trail-for-spans-and-the-log](one-trail-for-spans-and-the-log.md): one record for spans and the request log, with its CPU and memory.
- [sharing-out-energy](sharing-out-energy.md): the rule that shares an instance's energy among requests, and its error.
- [a-dashboard-for-a-campus](a-dashboard-for-a-campus.md): the page's size at 12,000 machines, and where its history is kept.
- [quiet-streams](quiet-streams.md): 50,000 streams on two cores, and why each keeps its own heartbeat.
- [sending-only-new-text](sending-only-new-text.md): how a turn crosses to a peer without its earlier text.
- [bearing-overload](bearing-overload.md): what a refusal costs, each change's gain past capacity, and what is still missed.
- [cache-tiers](cache-tiers.md): simulating a tier for a campus, and what 0.7.0's planner makes of one.
- [agents-scenario](agents-scenario.md): coding agents from a few statistics, beside a replay of recorded sessions.
- [switching-machines-off](switching-machines-off.md): rest and a low idle clock in the simulator.
- [probing-hosts](probing-hosts.md): the probe for stalls, and the phases that a drill reports by itself.
- [trying-the-salts](trying-the-salts.md): learning whether an engine keeps keys apart.
- [fingerprinting-weights](fingerprinting-weights.md): telling weights apart by what they compute.
- [what-an-engine-remembers](what-an-engine-remembers.md): letting a decoder's own counters say whether a fetch may be lost.
- [moves-that-cannot-be-exact](moves-that-cannot-be-exact.md): checking a continued prompt and its penalties, and what ends in an error.
- [needless-moves](needless-moves.md): three moves with no fault, and a request that its engine defers.
- [reading-long-prompts](reading-long-prompts.md): the CPU of a 400 KB turn and of a short request, and each change's gain.
- [checking-the-leaks-and-the-rewrite](checking-the-leaks-and-the-rewrite.md): an independent check, with its finds and records under faults.
- [checking-turns](checking-turns.md): an independent check of kept text, new salts, the decoder and HTTP/2, with peers of 0.7.0 and faults.
- [ceilings-by-name](ceilings-by-name.md): why a second ceiling leaves the first in force.
- [plain-http](plain-http.md): why listening without TLS needs a flag.
- [a-flood-of-pings](a-flood-of-pings.md): how a router's pings kept its own path full after a stall.
- [a-new-leader-and-idle-speeds](a-new-leader-and-idle-speeds.md): why power rebounded as a backlog was worked off through a change of leader.
- [a-rack-and-the-steady-band](a-rack-and-the-steady-band.md): why a busy unit's cut is firm, but not steady, through the loss of a rack.
- [promises-of-0.8](promises-of-0.8.md): what the new features promise, as listed for their independent check.
- [checking-0.8](checking-0.8.md): that check, with nine records of three sites under faults, and five bugs where rest meets the meter and commands.
- [old-bugs-on-0.8](old-bugs-on-0.8.md): 262 reproduction scripts of earlier reports on this release, the test that guards each fault of 0.7.0, and a leak on llama.cpp.

## The fixes of 0.7.0

- [cost-of-the-fixes-of-0.7](cost-of-the-fixes-of-0.7.md): the relay path and the planner, beside 0.6.0.
- [figures-of-0.8](figures-of-0.8.md): every run behind the results of 0.8.0, and what was not measured again.
- [checking-0.7](checking-0.7.md): records of clients under faults, with a verdict for each promise. [checking-0.7-again](checking-0.7-again.md) repeats that after later fixes.
- [raft-contracts](raft-contracts.md): where the Raft library needs help.
- [ledgers-that-differ](ledgers-that-differ.md): noticing ledgers that 0.6.0 left different.
- [sites-keep-comparing](sites-keep-comparing.md): how an area's call reaches and leaves every site.
- [what-a-baseline-was-made-of](what-a-baseline-was-made-of.md): telling a cut from other falls with no memory.
- [moves-that-keep-everything](moves-that-keep-everything.md): moving an answer only with its prompt and every field. **Partly superseded** by [moves-that-cannot-be-exact](moves-that-cannot-be-exact.md).
- [one-identity-for-an-answer](one-identity-for-an-answer.md): weights, template and adapter.
- [names-at-an-engine](names-at-an-engine.md): the names by which clients reach an engine's shared state.
- [transfers-that-outlive-their-calls](transfers-that-outlive-their-calls.md): memory that a fetch may still write. **Partly superseded** by [what-an-engine-remembers](what-an-engine-remembers.md).
- [terms-for-peers](terms-for-peers.md): when a peer may serve a request.
- [scope-of-a-key](scope-of-a-key.md): what a caller's key is hashed with.
- [checking-streamed-calls](checking-streamed-calls.md): catching a tool call that a streaming parser spoilt.
- [revoking-a-join-token](revoking-a-join-token.md): shutting out an enrolled node in seconds.

## The job

- [job-and-target](job-and-target.md): why firm kW is the number, and how its target was set.
- [first-version](first-version.md): the prototype that later versions are measured against.
- [against-haproxy](against-haproxy.md): how far a stock balancer gets.
- [production-mix](production-mix.md): a second reference run, from measured clients.

## Cutting power

- [open-set](open-set.md): why the controller opens and closes instances.
- [lanes](lanes.md): arranging work before a command.
- [lifetime-placement](lifetime-placement.md): placing each request by how long its kind runs.
- [planner-redesign](planner-redesign.md): one price, one forecast and six loops.
- [long-prompts-together](long-prompts-together.md): why small sites' offers were false, and the margin for that.
- [forecast-variance](forecast-variance.md): margins as quantiles, and how they were chosen.
- [flexible-work](flexible-work.md): which requests change model, ahead of a cut and for a rack's sake.
- [kept-contexts](kept-contexts.md): where cache knowledge lives, and instances for agents' contexts. **Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md).
- [one-floor](one-floor.md): one corrector for the power model.
- [steering](steering.md): holding a cut by forecast.
- [meter-as-witness](meter-as-witness.md): when to doubt the meter. **Partly superseded** by [one-floor](one-floor.md) and [three-figures](three-figures.md).
- [calibration](calibration.md): measuring an engine from outside.
- [spending-the-allowances](spending-the-allowances.md): using all the latency and power that the settings allow.
- [levers-and-limits](levers-and-limits.md): the allocator's levers in order of harm, and feeds as capped instances. **Partly superseded** by [one-kind-of-limit](one-kind-of-limit.md).
- [saving-power](saving-power.md): `between_cuts: save`, why packing broke the tail allowance, and what readiness really costs.
- [three-figures](three-figures.md): the metered, own and forecast cuts, and why removing the bias does not end low readings.
- [accelerator-ids](accelerator-ids.md): counting each accelerator once, and machines that leave in a cut.
- [planning-at-scale](planning-at-scale.md): planning for 50,000 instances.

## The fleet

- [leasing-room](leasing-room.md): leases with no shared clock, how fast standby room must move, and two races that a property test found.
- [enforcing-a-lease](enforcing-a-lease.md): leaky buckets at both leaders, why a rate alone made things worse, and the price of bounding moved answers.
- [a-reserve-for-moved-answers](a-reserve-for-moved-answers.md): why the reserve follows the granter's room, and not the lease.
- [pricing-a-grant](pricing-a-grant.md): why a limited receiver withdrew its grants, and why a small one still downgrades. **Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md).
- [leaving-a-lost-site](leaving-a-lost-site.md): the real client was slower than drills assumed, and why a dark site took a wrong baseline.
- [trimming-a-cut](trimming-a-cut.md): where a hold's noise comes from, and the one lever that is fast enough.
- [gathering-long-answers](gathering-long-answers.md): what stays awake five minutes into a saving site's cut, and why tighter packing did not help. **Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md).
- [fleet-faults-by-promise](fleet-faults-by-promise.md): random fault schedules, sorted by the promise that each breaks.
- [guests-and-caches](guests-and-caches.md): why receivers' hits fall, and a saving site's offer and depth. **Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md).
- [forwarding-a-request](forwarding-a-request.md): one round trip, never twice without a fault, and what silence and lost packets taught.
- [sending-work-away](sending-work-away.md): the lever, flows that stay whole, and what the fleet reaches.
- [trust-and-the-link](trust-and-the-link.md): pins for peers, finding their routers, one round trip, and why events cross as deltas.
- [one-call-for-an-area](one-call-for-an-area.md): who records the division, why a release carries its part, and what a silent site is given.
- [taking-work-back](taking-work-back.md): why answers were late after faults between sites, what physics allows, and what each fix gained.
- [sharing-within-an-area](sharing-within-an-area.md): overflow, a lever that no offer counts, and guests in a baseline.
- [keys-across-sites](keys-across-sites.md): where a caller's key's run and text live when it leaves, and how a client learns where it may go.

## A busy site

- [goodput](goodput.md): the roofline for conversations, why misses ran away, and each change's gain.
- [trusting-a-cache](trusting-a-cache.md): a turn behind a false hit, a system prompt counted many times, and hits that passed for speed.
- [cost-of-a-refusal](cost-of-a-refusal.md): short searches in a full pool. **Partly superseded** by [finding-room](finding-room.md).
- [grouping-by-opening](grouping-by-opening.md): placing a new request by its system prompt, and goodput on workloads that nothing was tuned on.
- [small-pools](small-pools.md): why 4 to 8 instances fell behind a hash, what the recovery gap costs on 5 to 7, and hits that collapsed in an overload.
- [telling-tenants-apart](telling-tenants-apart.md): what each signal gains on a reseller's key, and why pinning survivors does not pay.
- [work-that-can-wait](work-that-can-wait.md): pacing by reported demand, the Batch lane, rebounds, and why 1,000 kW and not 1,100.

## Serving requests

- [admission](admission.md): why the gate decides, and how.
- [wide-groups](wide-groups.md): admitting by rank, and counting power by group.
- [separate-prefill](separate-prefill.md): workers as a pool of their own, what each step gained, the first token as a hint, and why cuts on groups ran too deep.
- [handing-over-a-context](handing-over-a-context.md): what vLLM's NIXL connector requires of the two legs, and how a context is freed without a wrong answer.
- [what-separate-prefill-left](what-separate-prefill-left.md): a false offer from workers' bursts, testing a decoder's connector, and why a dead gate's contexts stay.
- [losing-a-machine](losing-a-machine.md): the room that a small site keeps for a failure.
- [moving-answers](moving-answers.md): moving a rack's answers without losing the cut.
- [silent-machines](silent-machines.md): when an answer leaves a machine that has gone silent.
- [unknown-lengths](unknown-lengths.md): why a key that turns long is spread.
- [key-priorities](key-priorities.md): who gets a full pool's next room.
- [response-pipeline](response-pipeline.md): one path from an engine's events to the client.
- [transport](transport.md): the link between a router and a gate.
- [relay](relay.md): what a token costs in CPU and memory.
- [data-path](data-path.md): the same with the gates counted: the roofline, each technique's gain, and the routers' own HTTP/2. **Partly superseded** by [standard-http2](standard-http2.md).
- [speed-through-every-interface](speed-through-every-interface.md): what each change to the relay gains, and why short requests still cost far more than through nginx.
- [standard-http2](standard-http2.md): why that HTTP/2 was deleted, and plain limits on headers.
- [waking-up](waking-up.md): why what is left of a token's cost is waking threads.
- [keys-on-a-table](keys-on-a-table.md): why the registrars went, and what a router does with a handle, a record and a second client.
- [key-table](key-table.md): the table's rules and model, telling a new site from a wiped one, and what each change gave its speed.
- [asking-in-the-clients-mode](asking-in-the-clients-mode.md): why unstreamed requests stay unstreamed, and how admission follows them unseen.
- [continuing-from-token-ids](continuing-from-token-ids.md): where the ids come from, who parses after a move, and the bounds on counts.
- [writing-doubtful-moves-afresh](writing-doubtful-moves-afresh.md): how a move finds tokens and calls that it would lose, and what that costs.
- [checked-connections](checked-connections.md): where a model and its revision are checked, and what a proxy can still hide.
- [engines-that-do-not-serve](engines-that-do-not-serve.md): one rule for draining, empty and sleeping engines, and for adapters.
- [continuing-an-answer](continuing-an-answer.md): moving an answer to another engine. **Partly superseded** by [asking-in-the-clients-mode](asking-in-the-clients-mode.md) and [continuing-from-token-ids](continuing-from-token-ids.md).
- [proof-on-the-serving-path](proof-on-the-serving-path.md): finding out that an engine continues answers and applies adapters.
- [unforeseen-work](unforeseen-work.md): a slow engine, or only a longer prompt than it looked.
- [streaming-reasoning](streaming-reasoning.md): streaming output that may start again.
- [evidence-about-engines](evidence-about-engines.md): telling a bad request from a bad engine.
- [client-failover](client-failover.md): leaving a silent router.
- [slow-island](slow-island.md): a slow router inside a partition.
- [starvation](starvation.md): nodes that run out of CPU.
- [packet-loss](packet-loss.md): seeing loss in time, and recovering long contexts.
- [own-network-path](own-network-path.md): a router whose network is full.
- [memory-budgets](memory-budgets.md): sharing a node's memory among API keys.
- [pools](pools.md): any number of pools and classes.
- [other-apis](other-apis.md): serving other APIs as chat.
- [leads-of-requests-and-clients](leads-of-requests-and-clients.md): what came of each lead, and which errors are no bugs.
- [every-field](every-field.md): a stated fate for each field, and what coding agents need.

## Commands and controllers

- [raft-for-commands](raft-for-commands.md): what goes through Raft, and what does not.
- [what-a-command-means](what-a-command-means.md): postponing, releasing and notice. **Partly superseded** by [ceilings-by-name](ceilings-by-name.md).
- [several-commands](several-commands.md): keeping every command in force, and ceilings that do not bind.
- [tickets](tickets.md): why a late copy of a change does nothing.
- [slow-disk](slow-disk.md): a leader whose disk hangs.
- [rejoin-guard](rejoin-guard.md): why a controller does not trust its own disk.
- [checksums](checksums.md): finding and mending damage in the ledger.
- [clock-steps](clock-steps.md): surviving a step of the wall clocks.
- [correcting-the-time](correcting-the-time.md): recording that the site's time is a guess, so that a correction can take back what it did.
- [roster-in-the-ledger](roster-in-the-ledger.md): the roster as a record, when a silent node leaves, and why the stand-in and saved plans stay.
- [feed](feed.md): how plans and load reports travel.
- [changing-leader-at-scale](changing-leader-at-scale.md): keeping plans fresh when a leader of 50,000 instances is lost.
- [detours](detours.md): reaching the leader through another node.
- [blind-spells](blind-spells.md): honest status after the controllers were away.
- [without-a-leader](without-a-leader.md): delivering commands with no quorum.
- [honest-status](honest-status.md): keeping status true under faults.

## Running a site

- [enrolment](enrolment.md): gates that join, leave and reload their config.
- [on-kubernetes](on-kubernetes.md): a trial from outside the pods, a patch and not a webhook, the annotator, Helm and HPAs, and the cluster test.
- [sizing-a-pool](sizing-a-pool.md): how many instances a pool needs for its traffic and its commitment, and whether that settles.
- [behind-a-gateway](behind-a-gateway.md): a tenant is a key made for one request, and what did not follow from that.
- [canaries](canaries.md): steering one revision and setting the others aside, and what that costs the offer.
- [config-in-mid-write](config-in-mid-write.md): telling a stalled write from an edit.
- [on-call-page](on-call-page.md): the dashboard.
- [what-a-shift-lead-sees](what-a-shift-lead-sees.md): where lateness is counted, and what the least offer leaves out.
- [grid-events](grid-events.md): following OpenADR events.
- [grid-identity](grid-identity.md): what makes a grid call the same call.
- [bidding](bidding.md): a day's bids from short drills.
- [observe-only](observe-only.md): a trial from engines' counters.
- [evidence](evidence.md): where settlement evidence lives.
- [stating-readiness](stating-readiness.md): disclosing what readiness adds to a baseline.

## Testing

- [simulator](simulator.md): one physics for real and virtual time.
- [separate-physics](separate-physics.md): a simulator that shares nothing with the product.
- [virtual-time](virtual-time.md): drills with no clock.
- [drill-speed](drill-speed.md): what a drill, a plan and CI cost, and what made them cheaper.
- [one-implementation](one-implementation.md): the same router code in both kinds of drill. **Partly superseded** by [attempt-as-a-state-machine](attempt-as-a-state-machine.md).
- [fleet-drills](fleet-drills.md): keeping sites in step, and what a fleet's drill costs.
- [groups-in-the-simulator](groups-in-the-simulator.md): ranks in lockstep, prefill workers and shared system prompts.
- [real-vllm](real-vllm.md): running all of vLLM but its forward pass, and the main job on it.
- [scoring-a-fleet](scoring-a-fleet.md): judging waits, trips and steps from witnesses alone.
- [scoring](scoring.md): a scorer that stands outside.
- [strict-checks](strict-checks.md): excuses with a size and an end.
- [budgets-for-chance](budgets-for-chance.md): how CI judges misses that only some seeds have.
- [promise-check](promise-check.md): an independent record of what clients sent and got.
- [checking-the-power-side](checking-the-power-side.md): commands, status and limits under faults, and which changed tests had become less strict.
- [checking-rest](checking-rest.md): resting machines on real processes, under faults and beside other features.
- [checking-answers-on-vllm](checking-answers-on-vllm.md): more parsers, two moves in a row, and what a move cannot keep.
- [checking-the-keys](checking-the-keys.md): records of the key table and the handle under faults.
- [checking-the-release](checking-the-release.md): all features together on real processes; a quiet site that kept no feed's ceiling, and a job that stopped waiting.
- [upgrading-to-0.6](upgrading-to-0.6.md): every release's files, the upgrade and the way back, and the manual as a new user meets it.
- [checking-the-fleet](checking-the-fleet.md): 18 records of three real sites under faults, five fixes, and one that gained nothing.
- [checking-kubernetes](checking-kubernetes.md): an independent check of the chart, canaries and the gateway.
- [checking-separate-prefill](checking-separate-prefill.md): seven records under faults and comparisons on real vLLM, which found nine faults.
- [checking-the-busy-site](checking-the-busy-site.md): two answers for a key that waited, the resold tail, and why small pools keep their reserve.
- [checking-the-alerts](checking-the-alerts.md): a trigger on real nodes for each alert.
- [audit](audit.md): a second checker, written from the docs.
- [faults-without-hooks](faults-without-hooks.md): breaking real processes, and what the fault drills showed.
- [measured](measured.md): 0.3.0 against earlier versions, run by run.
- [versions-compared](versions-compared.md): 0.8.0, 0.6.0 and 0.4.0, each timed beside the release before it and the first version.
- [earlier-figures](earlier-figures.md): what the manual said of earlier versions.
- [earlier-performance](earlier-performance.md): 0.5.0's page on performance, with the runs on 772 and 40 machines, and 0.6.0's relay cost.
- [what-can-be-deleted](what-can-be-deleted.md): the search for dead and repeated code, and why longer detours and renewal through them stay.
- [separate-machines](separate-machines.md): all of Larkspur on many hosts.

## Superseded

These designs are no longer in the product. Each says why it was tried, and its successor why it went.

- [affinity](affinity.md): prefix caches against lanes. Superseded by [kept-contexts](kept-contexts.md) and [one-price-for-a-context](one-price-for-a-context.md).
- [keys](keys.md): running a request once for each idempotency key, up to 0.4.0. Superseded by [keys-on-a-table](keys-on-a-table.md).
- [sealing-answers](sealing-answers.md): one answer for a key, whatever fails. Superseded by [keys-on-a-table](keys-on-a-table.md).
- [arbiters-and-diaries](arbiters-and-diaries.md): keys on a site of two gates, and through restarts. Superseded by [keys-on-a-table](keys-on-a-table.md).
- [fencing-rosters](fencing-rosters.md): one rule for changes of the gates, in a split too. Superseded by [keys-on-a-table](keys-on-a-table.md) and [roster-in-the-ledger](roster-in-the-ledger.md).
- [runs-and-origins](runs-and-origins.md): why no node is believed on the word of its disk. Superseded by [keys-on-a-table](keys-on-a-table.md) and [roster-in-the-ledger](roster-in-the-ledger.md).
- [likely-long](likely-long.md): a first try at steering long requests. Superseded by [lifetime-placement](lifetime-placement.md).
- [three-small-changes](three-small-changes.md): how 48 ms cost most of the offer, and what the quick cures gave. Superseded by [planner-redesign](planner-redesign.md).
- [tests-on-two-cores](tests-on-two-cores.md): why the heaviest test packages take turns on a small machine. Superseded by [tests-on-fake-time](tests-on-fake-time.md).
