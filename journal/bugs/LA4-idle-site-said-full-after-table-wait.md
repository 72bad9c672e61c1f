# An idle site said that it was full as the key table came back

**Found by** the check of 0.6.0's records, with simulated accelerators.

**How it showed.** Two controllers paused for 2 s. Of 160 small requests, 5 or 6 got a 429 with "limit: prefill", which `connect` takes as final.

**Cause.** A lookup used up the first token's time, and every gate then declined.

**Fix.** A new request whose lookup took over half of that time gets a 503 that names the table. So does one whose lookup took over a tenth, if no gate can then read its prompt in time: on a busy host, 2 of 480 had still got the 429. Serving it late would break the higher promise.

**Test.** `TestARequestThatTheTableHasMadeLateIsNotToldThatTheSiteIsFull`, and `TestARequestThatLostPartOfItsTimeToTheTableIsNotToldThatTheSiteIsFull`, which failed before its fix.

**Cost.** A few that an idle engine could just have served get that 503.
