# LK9: a router's token took the name of a restarting gate

- **Found by:** the check of 0.6.0 under stress.
- **How it showed:** The gate was still shut out 20 s after its restart.
- **Cause:** Tokens were compared only if the applicant was a gate.
- **Fix:** The check holds for both roles. A gate likewise cannot take the name of a router that has just fallen silent.
- **Test:** `TestATokenGetsOnlyAFreeNameOrThatOfItsOwnSilentNode`.
- **Cost:** A name that changes its role waits until the old node has left.
