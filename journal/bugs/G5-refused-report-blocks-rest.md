# One refused report blocked those after it

- **Found by:** the grid check.
- **How it showed:** The server gave 400 for the second of 8 reports, and got only the first.
- **Cause:** A series stopped at its first failure.
- **Fix:** Each report is tried by itself. One that is refused three times is tried once a minute.
- **Test:** `TestARefusedReportHoldsUpNoOther`.
- **Cost:** Reports may arrive out of order.
