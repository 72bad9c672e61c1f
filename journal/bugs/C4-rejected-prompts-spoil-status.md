# Rejected prompts spoiled status and the offer

**Found by** the stress check. All figures are from simulated accelerators.

**How it showed.** One client sent a prompt of 600 KB each second, and got a 400 at once. Status said `short`, and the offer fell from 38 kW to 0, while the whole cut was held.

**Cause.** A gate reported a request as an arrival when it was committed, so the planner expected a whole context to be read each second.

**Fix.** A request that its engine has rejected is not reported. A prompt of 16,384 tokens or more, or of a whole context, waits for its first token or for 2 s, so that the rejection comes first.
Taking an arrival back later was not built: the planner's sums fade and are squared, so it would not cancel. Making every request wait was not either, since a keeper's loan needs the arrival in the report in which it first runs.

**Test.** `TestOnlyRequestsThatTheEngineTakesAreReportedAsArrivals`. On real processes 0 of 28 readings were wrong, against 22.

**Cost.** The planner learns of a long prompt up to 2 s later. A shorter one still counts if a report falls between its commit and its rejection.

**Tried, and not shipped.** Making every request wait for its first token ends that too, if the keeper's loan waits for the arrival. It costs nothing measurable: at a tenth, `heavy-tail` supported 128.7 kW for 129.1 over 28 seeds, and hot chats 60.5 for 59.7 over 14.
But it shifts every seeded drill, and three then fail on their seeds. `TestPreparingPaysOnHeavyTailsAndConversations` has 372 kW for a limit of 377, and `TestShippedAffinityKeepsBothReuseAndTheCut` 176 for 180: three seeds are too few for those limits.
`peak-with-faults` on seed 1 has 22 late answers on failing machines, with a gap of 3.04 s in the one that was read. Those tests need more seeds, and that gap a trace, first.
