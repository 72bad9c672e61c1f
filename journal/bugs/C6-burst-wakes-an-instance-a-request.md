# Bursts from new keys made the offer false

**Found by** the check of weakened tests: 6 of 12 seeds of `workloads/bursty-keys` at a tenth. All figures are from simulated accelerators.

**How it showed.** A cut of 120 kW, with about 145 on offer, dipped to as little as 74 for 5 s.

**Cause.** We had taken the dips for the bursts' own work. In fact one burst of 70 requests woke 40 idle instances.
A gate keeps room for a new key's prompt to be 16,384 tokens longer than it looks, so an idle instance took one request and refused the next.
The margin also came from the last minute's errors, which seldom include such a burst.

**Fix.** When a sender's text overflows onto an instance that has only its requests, the room kept is for a token a byte.
Where a second's prompts vary over twice as much as independent ones would, the forecast's noise is scaled up too, by at most 2. The reference traffic measures 1 to 1.7, and `bursty-keys` 4.4.

| Seeds 101 to 130, not used in tuning | False offers | Mean offer | Mean cut |
|---|---|---|---|
| Before | 6 | 142 kW | 126 kW |
| Admission only | 3 | 142 | 126 |
| Both | 0 | 136 | 141 |

A smaller scaling, of about 1.2, gained little: 3 of 24 seeds, from 4.

**Tests.** `TestANewSendersTextSharesTheInstanceThatItWakes` and `TestBurstsFromNewKeysLeaveACutFirm`.

**Cost.** On such traffic the offer is 4% lower, and a small site's cut is 18% deeper than asked, where it was 5%. Burst sizes have no bound, so a larger one can still break a hold.
