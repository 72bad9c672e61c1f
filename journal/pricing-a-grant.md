# Pricing a grant

[The second check of the fleet](checking-the-fleet.md) left four problems. Each was reproduced in virtual time or a unit test. All figures are from simulated accelerators.

## An offer that rested on a limited receiver

The test has three sites of 16 large instances, with conversations of 14,000 tokens and more. Two are called for their whole offer. The third draws 59 kW of its 62.
With no limit, or with no conversations, the offer was mostly firm. With both, the lease fell from 106% of the sender's work to 4% within 12 s.

The first guess was that the Guests lever had taken the grant back. But in a traced run that lever was not pulled until 17 s after the call. There were two other causes:

- A grant is the spare power plus what guests already draw. Guests on keepers were left out of that sum, so their power counted as the site's own.
- A sender's load leaves out the tokens that its own caches hold. The receiver must read all of those.

Loads now carry their cached tokens, and the receiver prices them as unread. That lowers only the first grant: present guests have the same price, so the grant grows once they prove cheaper.

| The receiver | Seeds | Offer, kW | Firm parts | Least second, of the offer | Highest 10 s, kW |
|---|---|---|---|---|---|
| Has no limit, for comparison | 14 | 30 to 32 | 23 of 28 | 95% | 65.2 |
| As it was | 14 | 30 to 32 | 1 of 28 | 77% | 63.8 |
| Only counts guests on keepers | 6 | 30 to 32 | 1 of 12 | 65% | 64.0 |
| Also prices asked work as uncached | 6 | 26 to 29 | 6 of 12 | 89% | 61.7 |
| Prices present guests so too | 14 | 25 to 29 | 21 of 28 | 90% | 62.2 |
| **Lets that reading use the ungranted tenth** | 14 | 26 to 30 | 16 of 28 | 85% | 63.0 |

The full price ("Price a grant's power as if no context were cached") is the firmer. But leases in the built-in fleet are bound by power, so it took more off those offers.
These are from `lab check --scale 0.05 --skip-backlog --alone`: the offer, then what each step's cut was enough for, in kW. The last column also has the new reserve for moved answers.

| Scenario, seed | Before | Full price | As shipped |
|---|---|---|---|
| fleet, 1 | 246; 312 / 350 / 393 | 233; 313 / 350 / 393 | 240; 313 / 350 / 393 |
| fleet, 2 | 240; 307 / 342 / 396 | 233; 305 / 342 / 395 | 237; 305 / 341 / 396 |
| fleet/save, 1 | 26; 98 / 170 / 200 | 20; 98 / 171 / 202 | 24; 98 / 171 / 200 |
| fleet/resold, 1 | 145; 194 / 277 / 411 | 139; 194 / 272 / 412 | 142; 196 / 271 / 411 |

At four times the test's size the result was mixed, on three seeds. Under a limit of 228 kW, firm parts rose from 0 of 6 to 4. Under 248 kW they fell from 6 to 3, though the offer was 2% lower: in a traced run the lease shrank by a tenth as guests came.
That receiver's highest 10 s mean was up to 2.2% over its limit, where it had been 2.5% (X6303).

Still unpriced (X6302): guests' keepers are not packed, and guests add noise, which widens the receiver's margin. A better design would lease room for contexts apart from other work, since they leave last.

## One router's stalls

Each link now has its own count of stalls and its own suspension. Judging links only apart would slow the finding of a lossy path, whose stalls fall on any of four links. So the path keeps a count too, of stalls that follow one on another link.
The 11 s of a sound link's return are a trial of 3 and a suspension of 8, which one stall could cause. One stall now fails the trial of only one link. That record's stall was not traced.
On real processes, three pauses of 0.25 s at one of two routers cost both senders the peer for 9 and 10 s before, and not at all after. That is one record each. Virtual time has one link to each peer, so it is unchanged.

## A small receiver's downgrades

The plan downgraded nobody. The receiver's own flexible requests found four instances busy, and overflowed. Two senders surged sixfold, on eight seeds:

| Guests get | Own flexible requests downgraded | Refused in the fleet |
|---|---|---|
| **Nine tenths of the pool** | 6.9% | 251 |
| Only instances under 60% of their limits | 5.1% | 259 |
| All but one instance ("Keep a whole instance of a small pool from guests") | 2.2% | 336 |
| All but one and a half | 0.6% | 533 |
| No instance with a prompt load over 0.5, in place of 0.7 | 1.2% | 467 |
| None over 0.35 | 0.4% | 806 |
| Nothing | 0 | 1,744 |

Whatever removed most downgrades added several refusals for each, and a refusal is the greater harm. So nothing changed, and this is X6301.

## One huge prompt

A prompt of 61,000 tokens nearly doubles a small site's estimated rate of prefill, and its noise. The limit needed the Downgrade lever for only 4 s, but in full, and that eases by 2% a second.
The lever is now let go once the limits have done without it for as long as they needed it. On five seeds, 53 to 56 s of downgrades became 7 to 12, and the limit held. A sixth had none.
Waiting before pulling the lever would avoid those too. It was not tried, since a real surge could pass the limit meanwhile.
