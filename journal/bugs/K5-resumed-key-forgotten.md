# K5: a running answer's key was forgotten if its client resumed often

**Found by** the request-path check.

**How it showed.** An answer of 470 s, read through connections of 40 s, failed at 400 s on a healthy site.

**Cause.** A router first renewed a key 60 s after it attached, and a look-up renewed nothing.

**Fix.** A request that joins a run renews its key at once, and then each second, or each minute if the key is private.

**Tests.** `TestARequestThatJoinsARunRenewsItsKeyAtOnce`.

**Cost.** Three messages for each resume.
