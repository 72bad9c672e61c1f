# LK7: a revocation that had failed went unsaid

- **Found by:** the check of 0.6.0's operator's tools.
- **How it showed:** With eight engines down, status did not name the nodes that had refused a credentials file. `ebbgate keys revoke NAME` exited with 0 and did nothing.
- **Cause:** Status kept the first eight problems in alphabetical order. Cobra prints the help of a group of commands for any unknown verb, and `lab` did so too.
- **Fix:** Each kind of problem has its own limit, and status counts those left out. Every group of commands refuses an unknown verb.
- **Test:** `TestDownEnginesHideNoOtherProblem` and `TestAnUnknownVerbIsAnError`.
- **Cost:** Status can have more warnings.
