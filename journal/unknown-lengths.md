# Answers of unknown length

## The problem

A key known for 20-token answers asked for 600 of 12,000 tokens. They fill a sixth of the pool's memory, and plain spreading serves them on time. Ebbgate had gaps of up to 38 s.
All figures are from simulated accelerators, at a tenth of Larkspur unless they say otherwise.

We expected the first seconds to be at fault, while the key still counted as quick. They were not. After 4 s the planner had learned that the key was long,
and packed it: 40 to 48 answers on each of a few instances, where 37 fit. The gate allowed it, because beyond its evidence the forecast takes answers to end
independently and soon, and its guard against a surprise stopped at 5,600 tokens. But one key's answers may all be equally long, and nothing shows how long until they end.

## The rule

Each answer has a chance of outlasting all that is known of its kind. Unless it is a last resort, an instance takes such an answer only if they would all fit at their
`max_tokens`, or at a quarter of the context. That is 13 strangers on a large instance. A full site still admits by the forecast, so the rule only spreads, and never refuses.

| Version | Late, in 12 variations | Firm kW, production mix at a fifth | `new-keys` |
|---|---|---|---|
| None | 282 | 236.8 | 93 |
| Every request is tested | 0 | 234, on two seeds | |
| Not one that is known to end first | 0 | 234.4 | 77, on one seed |
| And other kinds' growth counts for a quarter | 0 | 236.1 | 91 |

The variations have answers of 4,000 to 30,000 tokens, five times the rate, half of the key's requests, the small pool, and a cut in force.

Those figures hid a cost. In hour 11 of the real day, reasoning kinds have little evidence at their longest lengths. The rule scattered them over 170 of 200 large instances,
and took a third of the offer. So the chance now falls steeply if a kind's answers have been ending over the last octave seen: those are not all equally long.
The 12 variations still have nobody late, and those with a cut still deliver it.

Moving an answer before memory overflows would need no guess, but a response finishes where it started.

## What is left

Answers that pass a quarter of the context together can still be evicted, if they have no `max_tokens` and their instance holds its full 13.
