# X4107: a cut skipped its ramp after other load went off under a ceiling

- **Found by:** the check of the fixes to status. [The fix for X3807](X3807-ceiling-counts-load-that-went-off.md) caused it.
- **How it showed:** Simulated power fell 10 kW in 6 s, for a limit of 12 kW a minute, and the cut was `short` at once.
- **Cause:** The ramp began from the site's power, in which that fall passed for a part of the cut. The cut itself does not count it.
- **Fix:** An entry has `uncounted_kw`, which is added to the power for a cut that keeps a baseline. One without it replays as before.
- **Test:** `TestARampUnderACeilingGetsNoStartFromOtherLoadThatWentOff`.
- **Cost:** One optional field in entries.
