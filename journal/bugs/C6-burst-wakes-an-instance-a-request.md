# Bursts from new keys made the offer false

**Found by** the check of weakened tests: 6 of 12 seeds of `workloads/bursty-keys` at a tenth. All figures are from simulated accelerators.

**How it showed.** A cut of 120 kW, with about 145 on offer, dipped to as little as 74 for 5 s.

**Cause.** We had taken the dips for the bursts' own work. In fact one burst of 70 requests woke 40 idle instances.
A gate keeps room for a new key's prompt to be 16,384 tokens longer than it looks, so an idle instance took one request and refused the next.
The margin also came from the last minute's errors, which seldom include such a burst.

**Fix.** When a sender's text overflows onto an instance that has only its requests, the room kept is for a token a byte.
The forecast allows for the largest clump of a hold (`forecast/clumps.go`), at the deadline too: one of geometric size, at a risk of 1 in 200, that wakes an instance for each first-token time of its text at a token a byte.

The first fix scaled the noise instead, by at most 2. It had no false offer on seeds 101 to 130, where there had been 6, and 3 with only the change to admission. That was luck, as fresh seeds showed.
The scaled noise also followed the last minute's errors, so it was least after a calm spell.

| Seeds 3 and 201 to 241, a cut of 120 kW | False offers | Mean offer | Mean cut |
|---|---|---|---|
| Noise scaled by up to 2 | 3 | 138 kW | 143 kW |
| By up to 3 | 3 | 132 | 153 |
| The largest clump, at its usual bytes a token and half a first-token time | 4 | 134 | 138 |
| **At a token a byte** | 0 | 108 | 157 |

The offer is then often under that cut, so seeds 301 to 335, which were not used in tuning, asked for the whole offer. All 35 were firm.

**Tests.** `TestANewSendersTextSharesTheInstanceThatItWakes`, `TestBurstsFromNewKeysLeaveACutFirm` and `TestTheOfferAllowsForTheLargestClumpOfAHold`.

**Cost.** On such traffic a tenth of Larkspur offers 24% less than the 142 kW of 0.4.0, and its cut is about 30% deeper than asked, where it was 5%. The allowance is some tens of kW at any size. Burst sizes have no bound, so a larger one can still break a hold.
