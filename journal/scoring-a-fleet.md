# Scoring a fleet

The fleet's rules speak of things that no witness records: that a request waited, why it left its site, and when a step was due. The scorer may not take Ebbgate's word for any of them.
This entry says how each is worked out, and where the result is lenient. Every rule has a planted error in `internal/lab/score/fleet_test.go` or `ceiling_test.go`.

## One scorer for each site

A request is judged where it arrived, but its runs may be logged anywhere, and it takes room where it runs.

| Option | For | Against |
|---|---|---|
| One scorer on the merged records of all sites | Nothing is copied | Scoring and its records took 4% of a site's CPU on one goroutine, which would follow eight sites and need their records in one order. Every per-site rule would need a site added |
| A scorer for each site, with copies of the few records that cross | The single-site rules stay as they are, and a site's history alone reproduces its report | A forwarded request's two engine records are written twice |

The second was built. A request's ID says where it arrived (each site counts from a multiple of ten billion), so an engine's log needs no new field, and simulated engines on real processes already carry that ID.
The fleet's own report adds only what needs two sites: totals, an area's net cut, work drawn into a baseline, and cache hits by the site that served them.

## "Could have run"

Two rules need the same fact. A request must not wait while it could run within every limit, and must not be drawn into another site's baseline, which we read as leaving home while it could run there.
So the scorer marks each second in which an instance had room, by the measure of a needless refusal, and no limit was near.

The margin for "near" a standing ceiling was first 3%, as for a steady cut. That was wrong before it ran: the fleet's ceilings are 3.2% above normal draw, so every site would have counted as bound about half of the time,
and the rule on baselines would have seen little. It is now 1% and the noise. On `commands/ceiling`, the planner holds 1.1 to 2.2% under a ceiling at scales from 0.5 to 0.02, which is within that margin at each.

After a release, the limit is 3% over the same traffic with no command, which one run cannot know. So waits are excused until the backlog first empties, and `lab check` judges that time against a second run.
A router that never drained its backlog would pass the first check. It would fail the second only if its power stayed low, and would show in `expired`.

## When steps are due

The workload's commands come at 420, 450 and 480 s, and are due at 430, 480 and 720 s, but the file does not say so. The scorer therefore has the rule: 10, 60 and 300 s after the call. `due_in_s` overrides it.

Each step is replaced before or when it is due, so judging a command only until it is replaced would judge the first for 30 s and the second not at all. A step is judged until the next is due.

## Where it is lenient

- No witness can tell which of another site's routers a request used. A fault on any of them excuses that site's guests, as a fault on their own router would.
- At small scales the noise is wider than a site's margin under its `limit_kw`, so that limit is often near, and `drawn_in` and `needless_wait` see little.
- One feed near its ceiling excuses every wait on the site.
- A request that may wait has no first-token target, so a slow first token moves all its later due times.
- A real engine that is killed logs no end. A guest that was on it then counts as load for ever, which can only hide a needless refusal.

## What is a violation

A missed step is a miss, as a cut that is not firm always was, since an honest shortfall keeps the promise. A ceiling that is passed with no shortfall reported is a violation.
That rule now also holds for a single site's `limit_kw` command. `commands/ceiling` kept it on three seeds at each of three scales.

## The rules in detail, as of 0.6.0

A **step** is a command that replaces a weaker one. The second is due 60 s after the first was sent, and later ones 300 s after, or at the `due_in_s` that they give. Each has at least 10 s.
A called area is judged in the same way on the sum of its called sites, and of those that took work from within it. So power that moves within the area is no cut.
A site's [changed part](../docs/fleet.md#when-a-site-falls-short) is no new step: it is due when the last one was, or in 10 s, and the area is still held to the whole call. If a fault kept a part from its site, that site's status is judged from its arrival. If a fault kept a part from its site, that site's status is judged from its arrival.
