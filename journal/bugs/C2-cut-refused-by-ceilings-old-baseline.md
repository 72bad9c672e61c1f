# A cut was refused for weakening a ceiling that it was far under

- **Found by:** a review of the fix for ceilings that do not bind.
- **How it showed:** From reading the code, then in a test: under a ceiling of 6,000 kW set at 7,000, a site at 4,000 was refused a cut of 100.
- **Cause:** The check counted the cut from the ceiling's baseline, which the cut would not have got.
- **Fix:** A cut for now is counted from the baseline that it will get.
- **Test:** `TestACutIsComparedWithAStandingCeilingByItsOwnBaseline`.
- **Cost:** None.
