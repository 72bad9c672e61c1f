# X3803: a cut kept a ceiling's guessed baseline, without its correction

- **Found by:** the check of the operator's tools.
- **How it showed:** `other_load_kw` was 10 kW too high, and the meter was first heard under a ceiling. A cut of 9 kW then shed nothing more. Status said `holding` at 13.8 kW and the report 13.7, for a simulated 4.1. With 10 kW too little, the cut was measured on the held power, and was `short` at 6.2 for 13.1.
- **Cause:** [The error that a meter shows](X2904-report-credits-guessed-other-load.md) in a baseline was kept only for cuts, since a ceiling's limit does not need it. And the ledger, status and `curtail` all compared baselines as they were frozen.
- **Fix:** It is kept for ceilings too, and passes to a cut with the baseline. Status tells of the command that binds by the corrected baselines, and gives a ceiling's figures from its corrected one.
  An entry has `ceiling_lacks_kw`, so that a low guess is still lent. One without it replays as before.
- **After:** Status gives 9.0 kW and the report 8.1, for 9.6.
- **Test:** `TestACutThatKeepsACeilingsGuessedBaselineKeepsItsCorrection`, `TestACutBesideACeilingWithAGuessedBaselineIsGivenTruly`, `TestACutSharesTheCorrectionOfTheCeilingWhoseBaselineItKeeps`.
- **Cost:** One optional field in entries. Such a ceiling's `baseline_kw` and `target_kw` change once in status, when the meter is heard. A report still [raises no baseline](X1207-meter-first-heard-in-a-cut.md), so after a low guess it needs `--baseline`, as status warns.
