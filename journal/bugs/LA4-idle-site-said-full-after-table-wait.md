# An idle site said that it was full as the key table came back

**Found by** the check of 0.6.0's records, with simulated accelerators.

**How it showed.** Two controllers paused for 2 s. Of 160 small requests, 5 or 6 got a 429 with "limit: prefill", which `connect` takes as final.

**Cause.** A lookup used up the first token's time, and every gate then declined.

**Fix.** A new request whose lookup took over half of that time gets a 503 that names the table. Serving it late would break the higher promise.

On a busy host, 2 of 480 still got the 429. Blaming the table after a lookup of a tenth of that time left 2 of 160. Those had probably met the reservations of requests that waited for the table. So for 2 s after any trouble with it, a caller's key that no gate can read in time also gets the 503. Then none of 1,920 got the 429 (`TestRoomThatWaitsForTheTableIsNotCalledFull`, which fails without that).

**Test.** `TestARequestThatTheTableHasMadeLateIsNotToldThatTheSiteIsFull`, and `TestARequestThatLostPartOfItsTimeToTheTableIsNotToldThatTheSiteIsFull`, which failed before its fix.

**Cost.** A few that an idle engine could just have served get that 503.
