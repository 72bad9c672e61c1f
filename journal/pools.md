# Any number of pools and classes

## The problem

Two pools and three classes were Go constants that indexed fixed arrays. A site with five models could send only two through Ebbgate,
and traffic that goes around it erases the offer.

With constants, a number meant the same on every node. With a table from the config it does not: during a rollout, one node has a class that
another lacks, and every later position shifts. A shifted class in an offer is a request served by the wrong model.

## Options

Only the last was built; the others were turned down on paper.

| Option | Why not |
|---|---|
| The leader numbers them in the roster | A gate must admit before it has a roster, and a new leader with another config would renumber running requests |
| A registry in each process that interns names | The smallest change, but global state in the pure core, and reports still carry numbers |
| A hash of the name as the number | A running answer has 8 bits for its class. Twenty classes collide more often than not |
| Names in every message | A report lists every running answer five times a second, in 4 bytes each |
| **Names between nodes, except in reports, whose numbers the gate's declaration names** | Chosen |

Offers, plans, schedules and the table of kinds go by name. The planner renumbers a report only if its gate's list differs from its own.
A class that it lacks counts as the first of that pool, since an answer with no class would seem to end at once. A pool that it lacks goes
into one spare pool, whose power counts and which is never closed by choice. That keeps the planner's tables the same size for its whole life.

Names of pools are not quite enough: two configs can put different models under one name. So a router also passes over a model that
its own config lists in another pool, and any but the namesake if the class is named after a model. It does accept a model that it has never heard of,
or a pool could not change its model gates first.

An adapter is listed under a class, and found on engines. Serving whatever engines list would have exposed adapters on sites that changed no setting.
An answer's identity stays its base model and revision, so failover has no second rule.

The lab keeps two numbered pools (`lab/larkspur`). Its records and scorer describe one site, and gain nothing from a table.

## Results

All on simulated accelerators, on a busy machine.

`larkspur-peak` at scale 0.2 in virtual time gave the same `power.csv`, byte for byte, before and after, for seeds 1 to 4; so did `production` at 0.1, for one seed.
The four drills took 34.8 CPU-seconds before and 33.3 after, which is within the noise.

`go test ./e2e -run TestFiveModels -v -engines 20 -hold-s 40 -offer-share 1` runs real processes: five pools on 120 engines, one pool on two kinds of hardware,
a class of three pools, two aliases and an adapter, and one gate whose config has an extra pool and that class's pools reversed. Answers are 40 to 160 tokens, which is easy traffic. One run each:

| Asked | Baseline, kW | Cut asked, kW | t90, s | Held, kW |
|---|---|---|---|---|
| 80% of the offer | 260.5 | 58.3 | 2.6 | 59.7 |
| All of it | 260.3 | 73.3 | 3.1 | 73.7 |

In the second, none of 15,995 requests was refused or misrouted. The class of three pools had 2,178 answers from its first, 23 from its second and 2,164 from its third.

## What is left

- A class moves to one other pool at a time. The rest of its list takes only overflow.
- The planner does not know an adapter's share of the traffic, so a cut keeps open enough of its instances for the whole pool's.
- `ebbgate offer` and scenarios still simulate two pools.
- A leader whose classes differ from its predecessor's learns the traffic again.
