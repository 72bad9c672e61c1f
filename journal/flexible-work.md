# Which flexible work moves, and when

Figures are from virtual time on simulated accelerators.

## The problem

Moving a request to the small model saves power and costs its user quality. 0.3.0 moved the same share of every kind, and only in a cut: 82% of flexible requests for 1,200 kW on the production mix, and still too slowly.
But a tenth of those requests make most of the tokens. They are also the ones that keep instances stuck, and by the time of a command they are already running.

## The order

Each flow is ranked by the joules that one of its requests saves when packed on the other pool, and a share is taken from the top. A flow that would save nothing never moves.
The planner forecasts the deepest cut for about seven shares, from 4% up by factors of 1.7, and takes the least that is enough. Even steps would waste most of the forecasts, since the first few percent do most of the work.
With this order 1,000 kW on the production mix needs about 18% of flexible requests.

The share falls by at most 2 points a second, so that a conversation seldom changes model.

A first version counted `never_downgrade` keys as movable. Routers never moved them, so the offer was too high by their share. Gates now report them, and each flow has a fixed share.

## Ahead of a command

`flex_ahead_share` is off by default, because it lowers answers' quality when nobody has asked for a cut. Turn it on when a commitment is above the offer for much of the day.
It shares one loop with readiness: above 0 that loop saves power, and below 0 it moves work. So the two cannot fight, and work moves only once every instance that may be busy is.

Alone, on the old planner, a fifth of requests added 130 to 205 kW ([three-small-changes](three-small-changes.md)). Those requests are most of the flexible tokens, which is why results give both shares.

## For a rack's sake

When a machine dies its answers' contexts are read again, on instances that must wake for it. With 10% of machines killed in a 1,000 kW hold that was 350 to 450 s of prefill, and no placement could hide it.
Less long work on the large pool is the only cure. These are five seeds at full size (four for the last row), with a floor on the share that moves:

| Flexible requests moved | Least cut, a rack killed | Least cut, 10% killed | Back at 90% after, 10% killed |
|---|---|---|---|
| 18 to 19%, what the cut needs | 90 to 93% | 60 to 71% | 2.9 to 9.3 s |
| 40 to 42% | 95 to 98% | 81 to 93% | 0 to 2.1 s |
| 97% | 97 to 99% | 91 to 96% | 0 s |

The middle row has most of the gain for a quarter of the extra requests. So the planner moves more only when its forecast says that two racks would take the cut under 85%, and stops at the option near a third.

Two rules failed first:

- Keeping 90% through one rack changed nothing. The forecast was right that the cut already did.
- "As far as the deepest option, less 3% of the cut" moved 42 to 86%. Neighbouring options differ by less than their noise, and a share that rises at once and falls slowly follows the worst second.

A cut that would survive anyway moves nothing for this, and neither does a site with no `rack` labels.
