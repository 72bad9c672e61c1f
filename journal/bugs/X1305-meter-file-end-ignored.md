# A meter file's end column was ignored

- **Found by:** the check of the operator's tools.
- **How it showed:** A file with one row of 15 minutes for each of three days was settled as rows of 24 hours: 24.08 kWh for a true 0.25.
- **Cause:** The length was the commonest time between rows. Stated ends were read only in a file of one row.
- **Fix:** Stated ends set the length if they are sooner, also in a cell such as `17:00 - 17:15`. A row that lasts otherwise is refused, unless the next row shows its length.
- **Test:** `TestRowsFarApartLastOnlyAsLongAsTheySay`.
- **Cost:** None.
