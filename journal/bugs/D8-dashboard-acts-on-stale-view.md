# D8: the dashboard confirmed one thing and did another

**Found by** a browser check.

**How it showed.** With cuts of 6 and 5 kW, the release of the 6 said that the 5 stayed. It was released in another tab, and confirming left no cut. Likewise "this cuts nothing more" started a real cut,
"cancel the scheduled cut" released a running one, and a cut confirmed after its start ran short. A form kept "Firm" with every controller dead, and a receipt said "is in force" after a release and a sign-out.
A deeper cut in force hid the warning of a wrong unit. `1.2 MW` with a no-break space, and a time with a space before its offset, were refused.

**Cause.** A confirmation was filled once, and the leader knew nothing of what it had said.

**Fix.** The list of commands comes with a `situation`, taken in the same view of the ledger. The page sends it with the change, and with a scheduled cut its start, and the leader refuses the change if either no longer holds.
Forecasts are asked for again while the confirmation is open, and go blank after 2.5 s without an answer. The receipt follows its command. During a release the page names the command whose ramp bounds power,
which may be an earlier one, instead of giving its share of a cut that has ended.

**Test.** `TestTheDashboardDoesOnlyWhatItShowed` (`e2e`), in Chromium, and two tests in `base/units`. The wording during a release has no test.

**Cost.** Any change to any open command makes an operator review again, even one that did not matter.
