# One opt-out dropped later calls

- **Found by:** the grid check.
- **How it showed:** After an opt-out, a standing event went to level 0 and back. No command was made, and nothing warned.
- **Cause:** The second call had the id of the first, and an opt-out was meant to outlast a change and a change back.
- **Fix:** An opt-out ends when the interval is withdrawn, and the ledger records that.
- **Test:** `TestAnOptOutEndsWhenTheCallIsWithdrawn`.
- **Cost:** One cancelled command in the list for each such withdrawal.
