# A slow program held up every call

- **Found by:** the grid check.
- **How it showed:** With `/programs` hanging, a `SIMPLE` call was recorded after 19 s.
- **Cause:** Each poll read the programs in line. Asking by id for an event that had left the list did the same.
- **Fix:** Both run beside the poll, which waits half a second for them and otherwise takes the answer next time. A hidden program is asked for once a minute, since each 403 costs a token.
- **Test:** `TestASlowProgramOrEventDelaysNoCall`.
- **Cost:** A slow answer takes effect up to one poll after it comes.
