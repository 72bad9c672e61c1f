# A paused router gave a key's first client a second answer

**Found by** the check of clients' records after the first fixes of 0.7.0.

**How it showed.** A router was paused for 140 s, while another client finished the key elsewhere. Both got whole answers, which differed.

**Cause.** A pause counted as time without the table only for a request that waited behind another.

**Fix.** A request fails if its key's record has gone, and it has had neither a token nor a word from the table for 2 minutes.

**Tests.** `TestAHolderWhoseRouterWasPausedPastItsRecordGetsNoOtherAnswer` failed before the fix.

**Cost.** A lone client also gets `answer_failed` after a pause that outlasts its record, 2 to 3 minutes. Nothing is left to show that it was alone.
