# A ceiling that did not bind counted as a cut

**Found by** the check of the grid, meters and settlement. All figures are from simulated accelerators.

**How it showed.** Under a capacity subscription far above the site's draw:
- After traffic fell, status and the utility were offered 12.3 kW from the ceiling's old baseline. The call gave 1.6 kW.
- A commitment that rose to 40 kW woke nothing, and nothing warned.
- On an idle site, 1 kW of other load that went off was settled as delivered, or was taken off twice.

**Cause.** Five places asked whether there was an order, where they meant whether the site was being held back. Metering took its floor once, when the first order appeared.

**Fix.** `allocate.Hold` is the one answer to that question. While only ceilings stand and none binds, the site runs as with no command, and status has `slack`.
The offer counts from the baseline that the ledger would give the next cut. Metering counts other load anew from each baseline that is measured under a ceiling that does bind. See [several-commands.md](../several-commands.md).

**Tests.** `TestACeilingThatDoesNotBindChangesNothing`, `TestOtherLoadCountsFromACutsOwnBaselineUnderACeiling`, `TestTimeUnderTheCommitmentCountsUnderACeilingThatDoesNotBind`, and a case in `deploy/alerts_test.yaml`.

**Cost.** Status has two baselines: `baseline_kw` is the command's own, and `offer_baseline_kw` the next cut's. The alert rules need the new `ebbgate_slack`.
