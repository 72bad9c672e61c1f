# Rejected prompts spoiled status and the offer

**Found by** the stress check. All figures are from simulated accelerators.

**How it showed.** One client sent a prompt of 600 KB each second, and got a 400 at once. Status said `short`, and the offer fell from 38 kW to 0, while the whole cut was held.

**Cause.** A gate reported a request as an arrival when it was committed, so the planner expected a whole context to be read each second.

**Fix.** A request that its engine has rejected is not reported. Each waits for its first token or for 2 s, so that the rejection comes first.
Taking an arrival back later was not built: the planner's sums fade and are squared, so it would not cancel. At first only long prompts waited, since a keeper's loan needed the arrival in the report in which it first ran. The loan now waits for it.

**Test.** `TestOnlyRequestsThatTheEngineTakesAreReportedAsArrivals`. On real processes 0 of 28 readings were wrong, against 22.

**Cost.** The planner learns of a request at its first token, and at most 2 s later than it did.
At a tenth, `heavy-tail` supported 127.2 kW for 130.3 over 16 seeds, with a standard error of 2.3 on the difference, and 128.7 for 129.1 over 28 in an earlier trial. `chats` supported 146.4 for 142.1, and hot chats 60.5 for 59.6 over 14.

**What it turned up.** It shifts every seeded drill. Two tests then missed limits that three seeds cannot judge, and now add up more seeds against the same limits:

| Firm cut | Limit | Three seeds, before and after | More seeds, before and after |
|---|---|---|---|
| `heavy-tail`, over spreading's | 1.2 | 1.201, 1.185 | 16: 1.254, 1.226 |
| Hot chats, over that with no affinity | 0.8 | 0.837, 0.784 | 14: 0.859, 0.889 |

The first also had a floor of 1.1 for each seed. More seeds cannot mend that, and it is [a known issue](C6-small-gain-on-some-seeds.md).
