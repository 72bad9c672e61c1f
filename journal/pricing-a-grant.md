# Pricing a grant

**Partly superseded** by [one-price-for-a-context](one-price-for-a-context.md). The keepers that this entry speaks of were deleted in 0.8.0.

Since 0.8.0 there are no keepers, and a grant [charges a miss only to guests who have yet to come](one-price-for-a-context.md#what-building-it-changed).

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

That left X6302: such an offer was not firm two times in five, and dipped to 74%.

## Granting only what can be given at once, and kept

We guessed at one cause for X6302 and X6303. Traces of the planners showed four:

1. **The first grant left no slack.** Guests doubled the receiver's noise, and its margin grew by 3 of its 15 spare kW. The Guests lever then took back three quarters of the grant in one plan.
2. **A grant went by power at 300 s.** A ready receiver takes about 8 s to pack, and guests arrive in one.
3. **The sender's forecast was linear in the contexts that leave.** But a keeper stays awake for those that remain. With 30% gone, keepers still drew about 80% of their power.
4. **A trimmed cut may halve its margin for noise.** On 16 instances one woken instance is 8% of the cut, and no trim offsets that. Even with no limit at the receiver, 8 of 36 parts were not firm. With that wake as a floor, 2 of 60 were.

These are on the seeds that we tuned to. The small sites have 16 large instances and a limit of 62 kW, and the larger ones 64 and 248 kW. Each cell has the offer in kW, the parts that were not firm, the area's least second, and the receiver's highest 10 s in kW.

| Design | Small | Larger |
|---|---|---|
| No room at the receiver, for comparison | 21.1; 20 of 60; 88% | 122; 6 of 24; 95% |
| As it was | 27.7; 17 of 36; 74%; 63.0 | 152; 5 of 24; 92%; 255.8 |
| The floor on noise, and a Guests lever that counts keepers | 27.9; 13 of 60; 84%; 63.1 | |
| Those, with 70% of the room on standby and all of it at the call | 25.6; 7 of 60; 87%; 63.2 | |
| Those, with 70% of the unused power granted (the larger had no floor) | 25.4; 8 of 60; 94%; 61.9 | 145; 4 of 24; 93%; 252.8 |
| And at most 80% of the step that packing can absorb | 25.3; 7 of 60; 96%; 62.2 | 141; 6 of 24; 91%; 248.5 |
| The whole step, with packing 1 s late, held at its mean over 20 s | 25.6; 12 of 60; 96%; 61.9 | 142; 5 of 24; 92%; 249.5 |
| And keepers save the square of the share that leaves | 24.7; 9 of 60; 94%; 61.9 | 139; 0 of 24; 95%; 249.5 |

The first bound on the step had no memory. Guests' own arrival used up the room that it measured, so it halved each lease 2 s into the call: the very fault that it was to cure.
The lever that counts keepers changed nothing once grants had slack, and was dropped. Neither it nor the standby share was committed.

On 18 new seeds the last row ("Count on little power from the first contexts that leave a site") reached 250.4 kW, where the tolerance ends at 250.5. So the step now also allows for a lease's burst of 2 s.
This is that design, on 36 and 18 further seeds that no choice had seen:

| | Offer, kW | Alone | Not firm | Least second | Highest 10 s, kW |
|---|---|---|---|---|---|
| Small | 23.5 | 21.3 | 8 of 72 | 98% | 61.9 |
| Larger | 134 | 127 | 0 of 36 | 93% | 248.8 |

On the seeds before those it gave 7 of 72 and 2 of 36, and one larger area dipped to 89%.

**The price is the offer.** At a twentieth of the fleet, on one seed, ready sites' offer fell from 263 to 211 kW, and that with resold traffic from 222 to 195. The allowance for a burst is 13 kW of the first.
Grants grow in a cut, so the steps hardly moved: from 314 / 360 / 416 to 309 / 359 / 416, and from 209 / 300 / 410 to 212 / 299 / 410.
The bound takes all of a guest's power to come at once. For long answers it builds up slowly, so pricing that could win some of the offer back.

So a grant is now held back only in proportion to the power of rereading its guests' contexts, and in full once that is 1.5 times the rest. That figure is fitted, and not derived.
The ready offer came back to 255 kW. A call for all of it was met, with receivers at 99.3% of their limits. On further new seeds, 3 of 36 small parts were not firm, and none of 20 larger ones; the highest 10 s were 62.0 and 248.8 kW.

Before that change, at a fifth of the size, the ready offer had fallen from about 1,190 kW to 941. A saving fleet's fell from 367 to 267, and its last step from 910 to 894, on seed 31. Without the square, that offer was 297 and the step the same.

The misses that are left look like those of the first row, which has no receiver: bursts of a few seconds at the sender (X6305). [A later entry](long-prompts-together.md) traces them.

When a site lost all its peers with about 500 answers away, one first token was 0.65 s late on one seed of 18, and on none before. The numbers of moved answers were alike. That proved to be [an older fault](taking-work-back.md#a-long-prompt-came-home-last).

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
