# A saving site's cut collapsed in mid-hold (X6310)

**Found by** a study of a lone saving site's offers, in virtual time on simulated accelerators.

**How it showed.** On 825 instances, 11 of 12 whole offers failed within 65 s.

**Cause.** A pool was taken for uncut when it had as many busy instances as with no command. A saving pool reaches that count even in its deepest cut, and brief requests then woke its closed instances. [The trace](../saving-power.md#brief-requests-that-come-back-in-a-cut) has the steps.

**Fix.** Steering says whether a command is in force, and no plan has a brief lane until its end. That exposed a margin that was counted twice: the target lies 4.3 deviations deep, and work was held back until power was 4.3 more under it. Once a cut has arrived, waiting now keeps one deviation, by the rule that standing limits already had.

**Test.** `TestTheOfferOfASavingSiteWithWaitingWorkIsFirm`, which was expected to fail.

**Cost.** `fleet/site/save` at 0.3 of its size, asked at 150 s for its whole offer for 65 s, on the unused seeds 8101 to 8112:

| | Not firm | Mean offer, kW | Mean held | Late or refused | Runs with `needless_wait` |
|---|---|---|---|---|---|
| 0.6.0 | 11 | 38.6 | 52.5 | 0 | 0 |
| Now | 0 | 38.6 | 90.2 | 0 | 2 |

The offer is the same, and the cut is far too deep, which ranks under being firm. The needless waits are known issue X7001.
