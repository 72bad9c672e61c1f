# Sharing work within an area

Figures are from virtual time on simulated accelerators, with sites of 48 large instances and plain chat. They are the runs of `neighbours_test.go`, one seed each.

## The problem

Work left a site only for a limit, and only for another area. So an overloaded site refused requests beside a peer that had room, and `may_run_in: area` did nothing.
And a receiver that was called with no notice made its cut by turning guests away, who could then go to the site next door.

## Overflow

| Option | Why, or why not |
|---|---|
| The planner pulls the Away lever when it forecasts an overload | It would have to know the pool's capacity better than the gates do, and would move conversations from their caches before any was refused. Not built |
| **A router forwards the request that it would refuse** | Chosen. It costs nothing until then, and the receiving gate still decides |

A lease is a share of the sender's work. Testing each overflowing request's hash against that share would refuse nine in ten of them under a lease of 10%, however few they were. So a router counts what share has overflowed.
The leader asks for what has left, and for three times what was refused, so a lease grows within seconds.

A site with a quarter of its large instances refused 2,726 of 15,299 requests. With a peer in another area it refused 13, and with one in its own 22. Nobody was late.

## A lever that no offer counts

The offer, commands and standing limits shared one list of options. Nearby is left out of that list, and is forecast only when a standing limit or a feed has used up the milder levers. So no figure of a cut can include it by mistake.

Other areas come before the site's own, though they are further away. Neighbours' room is all that `may_run_in: area` has, and work that stays in the area must come home when a cut starts.
Only a tenth of a site's work has room standing by at neighbours, since the same room backs other areas' offers.

## Guests in a baseline

| Option | Why, or why not |
|---|---|
| Take all guests off the baseline | The grid's meter has them in it, and their leaving the area is a real relief. The site would overshoot for nothing |
| Go on serving a neighbour's work through the cut | Nothing would move, but a site in a cut would have to grant room |
| **Guests from other areas must leave this one, and a neighbour's do not count** | Chosen |

Each ask between neighbours says whether the asker has a cut. The others then grant no more than their guests filled at that moment. This costs room: while one eastern site is called, the south can send the east no more than it did.

A site that hosted a limited neighbour's work and was asked for 10 kW cut 36, and the two together fell by over 10. The scorer calls that too deep, since it looks at one meter.
The neighbour's limit is then missed, and status says so: a cut outranks another site's standing limit.

A new leader that is elected during a neighbour's cut takes the guests that it finds as the bound.

## The rules in detail, as of 0.6.0

| The site | What is moved |
|---|---|
| Reports a shortfall, 7 s or more into its part | That, and 3% of its cut |
| Is silent, and had its part | Of a cut, what it could not deliver alone. Of a ceiling, nothing |
| Never took its part of a cut, or its operator released it | All of it |
| Was recovered from an old copy | Nothing: it is given its part again |

A changed part is a new command, `area-N:SITE:ID`, with the same baseline and end. No part is eased until the sites that make up for it have theirs.
Once all sites hold their parts of a cut, one with under 75% of its share by offers is brought up, by 5% of the call every 20 s. One whose part was eased gets nothing back for a minute.

A changed part is a new command, `area-N:SITE:ID`, with the same baseline and end. No part is eased until the sites that make up for it have theirs. A silent site's part of a ceiling never moves.
