# X6305: a small site offers too much in a lull of long prompts (open)

All figures are from virtual time on simulated accelerators. [An earlier entry](../long-prompts-together.md) has the pile-ups themselves, and the allowance that an offer makes for them.

- **Found by:** commands for the whole offer of 16 large instances with long conversations. On seeds 19001 to 19800, 25 were not firm.
- **How it showed:** The cut dipped under 90% for a second or two. Most of the offers that missed were among the highest.
- **Cause:** `PileUpKW` takes the measured mean of long prompts as exact, but that rests on about 15 prompts. Over the seeds it was 0.18, with a deviation of 0.06, and 21 of the 25 misses had 0.16 or less.
  Its correlation with the offer was -0.82, and with the cut that the run supported only -0.06. So a lull raises the offer, and the next pile-up is no smaller.
  This is about two thirds of the cause: a constant offer of the same mean, 4.7 kW, would have missed 9 times.
- **Tests:** `TestTheOfferOfASmallSiteWithLongConversationsIsFirm` and `TestAnOfferAllowsForLongPromptsThatComeTogether` count the misses against a budget.

## The trial

The commit "Try an upper bound on the measured mean of long prompts" adds 2.5 standard errors to that mean, for the offer and for a command's aim. It changes nothing where no prompt is long, and no stored format. It was withdrawn until its checks had run, and is now in the product.

These seeds start at 21001, and played no part in choosing the form. Each run asks for the whole offer for 65 s. A cell has the mean offer in kW, with no offer counted as 0, and the offers that were not firm.

| Site | 0.6.0 | `052a12de` | The trial, on `a3562c09` |
|---|---|---|---|
| Long conversations on 16 large instances, at 90 s | 4.7; 3 of 150 | 4.8; 25 of 800 | 2.5; 7 of 786, and 14 had none |
| The same on 64 | 56.2; 2 of 24 | 56.1; 4 of 100 | 53.7; 3 of 100 |
| Ready: `production` at 0.04, at 150 s | 31.4; 0 of 24 | 31.7; 1 of 100 | 30.2; 1 of 100 |
| Saving: `fleet/site/save` at 0.15, at 70 s | 11.4; 7 of 8, and 1 had none | 12.1; 0 of 21, and 3 had none | 11.8; 0 of 94, and 6 had none |

On the seeds that both ran, `052a12de` has 0.6.0's mean offer in the last three rows. So has the trial at the saving site.
No request was late, refused or failed in the last two columns. Goodput at saturation was not measured.

None of these counts proves a rate under 1 in 100. At 95%, 7 of 786 allows 0.4 to 1.8%, and 0 of 94 allows 3%.

## What it costs

Never overstating outranks a large offer, so these costs are accepted.

- The small site loses half of its offer. Every one of its cuts is then too deep (X1004), where 741 of 800 were.
- `TestASmallCutIsNotTooDeepSoonAfterManyAgentsStart` now peaks at 54.5 kW, over its limit of 51.2, and is expected to fail.
- On seed 6 of `TestTheOfferOfASmallSiteWithLongConversationsIsFirm` neither site offers anything, which that test could not play. The trial makes it call 15 offers within 18 seeds.
- It hardly helps 64 instances, whose rate is nearer 4 in 100 than the 1 measured before. The three misses left there supported 94 to 97% of the offer. They were not traced, nor was the ready site's, on seed 21026, which supported 27 of 33 kW.

## Other forms

The small site is cut about as deeply whatever it is asked. So these were estimated from the records of seeds 19001 to 19800, without new runs.

| Form | Mean offer, kW | Misses, of offers |
|---|---|---|
| As it is | 4.8 | 25 of 800 |
| One more prompt in each pile-up | 2.1 | 3 of 754 |
| A quarter more prompts | 1.9 | 3 of 695 |
| Half as many again | 0.3 | 0 of 188 |
| 2.5 standard errors, taken at the measured mean | 2.6 | 7 of 777 |
| 4.3 of those | 1.4 | 2 of 653 |
| **2.5, taken at that first bound: the trial** | 1.9 | 2 of 744 |

The estimates overstate each form's effect. The fifth row was also run on 400 of the seeds, and gave 2.9 kW with 6 misses of 397.
One more prompt does as well here as the trial, but would charge as much to a site with hardly any long prompts.

A constant 4 kW would have missed 5 times in 800, and 3 kW once. So a steadier estimate should cost far less than any margin. A longer memory cannot help a site that is 90 s old, as these are.

## Seen on the way

- The scorer called one request lost in each of two saving runs, on seeds 21043 and 21068. Both were sent about 2 s before `StopAtEnd` ended the run. Without that option every request of both runs ended whole and on time.
- On seed 19527 of the small site, without the trial, status promised 15.1 kW for 30 s, and 12.7 came. That was [X8407](X8407-promise-counts-room-for-long-prompts.md).

## A site that has run for minutes

The figures above are of sites that are 90 s old, whose cold start still raises the measured mean. At 420 s the small site offered 4.7 kW, and missed twice as often. These forms were tried there, on 200 seeds from 41000.

| Form | Mean offer, kW | Not firm |
|---|---|---|
| As it was | 4.7 | 4 |
| The bound of a window of 90 s, not 180 | 4.0 | 4 |
| The greater of the mean and one with a memory of 300 s | 4.5 | 4 |
| The busiest recent mean over 90 s, fading over 10 minutes | 2.5 | 2 |
| **That, up to twice the present mean** | 3.2 | 2 |

So a longer memory alone is no cure. The cap lets one huge prompt be forgotten as soon as before. In the two runs that are left a pile-up takes 11 of the 12 kW that are held, so no offer over 1.3 kW is firm in them.
`TestALullInLongPromptsIsNotBelievedButTheirEndIs` fails without the change, which does nothing in a site's first 90 s.

These seeds start at 51000, and were used once. 0.6.0 ran on fewer of them. A cell has the mean offer in kW, and the offers that were not firm.

| Site | 0.6.0 | Now |
|---|---|---|
| Long conversations on 16 large instances, at 90 s | 4.5; 4 of 100 | 2.6; 4 of 296, and 4 had none |
| The same at 420 s | 6.4; 4 of 60 | 3.4; 0 of 300 |
| On 64, at 90 s | 55.7; 0 of 36 | 54.0; 1 of 200 |
| Ready | 31.3; 0 of 24 | 29.6; 0 of 100 |
| Saving | 15.2; 23 of 24 | 10.3; 1 of 91, and 9 had none |

No request was late or refused. The saving site's offer varies by 7 kW from seed to seed, so its two means are hard to compare. Work waited needlessly in 12 of its 91 runs (X7001).
