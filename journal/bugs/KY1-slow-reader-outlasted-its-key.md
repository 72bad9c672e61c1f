# A slow reader outlasted its key

**Found by** the check of 0.6.0's records, on mock engines.

**How it showed.** A client took over 2 minutes to read 1.5 MB that had been held back. A repeat just after its `[DONE]` got another answer. If a second client had had the answer meanwhile, a third could take the key, and the first then failed.

**Cause.** The record's 2 minutes began at `Finish`, which comes before the last piece is written. Nothing prolonged a finished record.

**Fix.** A router renews the record until its client has the end. A new operation, `Keep`, does that for a finished record. An end that comes over half a second after `Finish` repeats it before `Confirm`. Each of these also has the gate prolong the text.

**Tests.** `TestAKeysTimeRunsFromWhenItsClientHasTheEnd`, `TestAKeyIsKeptWhileAnyClientIsStillSentItsAnswer`.

**Cost.** One more operation a minute for a slow reader. Earlier entries replay as before, so the table's format is still 1. Controllers are upgraded before routers, so none of 0.6.0 is sent a `Keep`.
