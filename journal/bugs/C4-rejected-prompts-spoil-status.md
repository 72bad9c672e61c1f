# Rejected prompts spoiled status and the offer

**Found by** the stress check. All figures are from simulated accelerators.

**How it showed.** One client sent a prompt of 600 KB each second, and got a 400 at once. Status said `short`, and the offer fell from 38 kW to 0, while the whole cut was held.

**Cause.** A gate reported a request as an arrival when it was committed, so the planner expected a whole context to be read each second.

**Fix.** A request that its engine has rejected is not reported. Each waits for its first token or for 2 s, so that the rejection comes first.
Taking an arrival back later was not built: the planner's sums fade and are squared, so it would not cancel. At first only long prompts waited, since a keeper's loan needed the arrival in the report in which it first ran. The loan now waits for it.

**Test.** `TestOnlyRequestsThatTheEngineTakesAreReportedAsArrivals`. On real processes 0 of 28 readings were wrong, against 22.

**Cost.** The planner learns of a request at its first token, and at most 2 s later than it did.
