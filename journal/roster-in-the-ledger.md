# The roster is in the ledger

All figures are from simulated accelerators.

## The problem

Up to 0.5.0 the roster was a cache. The leader changed it in memory and each controller saved what it last saw, so a new leader could start from an older roster than the routers had.
To mend that, routers and gates told the leader what it had lost, and it worked out a history that contained both: lineages, authors, origins, wills, and changes that had to be fenced.
That was 15 fields, `core/plan/lost.go`, and most of five files in `control/feed`. The registrars of idempotency keys depended on it, so a dead gate stayed for 15 minutes, or four hours in a cut.
With 12% of gates replaced each minute, 71% of callers' keys were refused. Routers could not be added at all without a certificate made by hand.

## What was built

`core/membership` has a `Record`, which is part of the ledger's state, and the leader's `Tracker`, which turns reports into one `Change` each half second. Both are pure. `control/feed` fell from 5,265 lines to about 4,200, and `core/plan` lost 540.

| Choice | What else was considered |
|---|---|
| A plan names only a committed roster | Publishing first and recording later would let a gate join with no quorum. But then two leaders can again give one slot to two gates, which is the fault that the history existed to mend |
| A roster's entry lets no time pass for commands | Every other entry does. But only the API's entries carry the starts that gates have made, so a roster's entry could have marked a delivered cut as missed |
| Declarations are JSON, with each profile once | The wire's compressed CBOR is smaller, but would have made the feed's encoding a stored format. A test fills every field by reflection, since one that the ledger lost would make its gate declare itself for ever |
| A process id is in the record, but not in what routers get | A restart then costs a short entry, and no router is sent a new roster |
| Freed slots are barred for 60 s, and then reused, lowest first | 0.5.0 renumbered the fleet, which voids every plan that a cut-off node holds, and so had to be put off during a cut |

## Does it delay a command?

`BenchmarkCommandBesideTheRoster` runs three members on real disks and sockets, in one process on three cores. It times 1,000 operators' changes while gates of five instances are replaced in a roster of 2,000. These are ranges of three runs, in ms:

| Replaced each half second | Median | p99 | Worst |
|---|---|---|---|
| None | 1.1–1.5 | 2.9–10.5 | 11–13 |
| 2, which is 12% a minute | 1.3–1.6 | 7.2–9.8 | 10–16 |
| 341, which fills an entry | 1.4–1.6 | 9.7–10.3 | 23–32 |
| 2,000, as with no bound on an entry | 1.1–1.6 | 40–62 | 84–103 |

So the bound is worth about 60 ms, and the worst that is left is 0.3% of a command's 10 s. A fleet of 2,000 such gates joins in six entries, which now [follow each other at once](a-campus.md#joining).
In `TestChurnGrowsNeitherPlansNorEntries`, 10% of 2,000 gates die each minute. That writes 96 KB a minute, and plans stay within 1.27 times the slots in use: a dead gate has its slots for 60 s, they are held for 60 more, and gates of unlike sizes leave gaps.

## When is a silent node dead?

Nobody can know, so the aim was to make a wrong guess cheap. Keys no longer depend on the roster, the planner goes on counting the power of a gate that has left, and a gate that returns joins in half a second.
What is left is that half second: when a partition heals, routers get a roster without the gates that they were using. So a leader that may itself be the one that is cut off waits 15 minutes, and one that hears no gate waits for ever.

The first rule dropped gates while the leader heard half of the routers. With two routers, one on each side of a split, the small side would then have dropped most of the site. It now needs half of the gates, or most routers.

A dead machine used to be listed as silent for long enough to fire an alert that waits 2 minutes. It no longer is, so a gate with a certificate file stays in sight as absent. A pod does not, since its orchestrator replaces it.

## With no quorum, and after a recovery

With no quorum the roster is frozen. A stand-in grants names, or a router with no disk could not have restarted. A controller that hears too few gates to stand in grants none, since the name may be live beyond a split.

A recovered ledger may lack gates that are serving. If its first plan went out without them, routers would stop using them until they had joined. So the first leader of an epoch waits for one entry, which has every gate that is reporting. An ordinary election waits for none.
We first meant to start that entry from the ledger's record. But a hub passes up only the declarations that its own roster lacks, and a relay outlives a recovery with the newer roster. So the entry starts from the last plan's roster if there is one. The import of 0.5.0's `roster.bin` is the same step.

## What was kept, after measuring

The design review proposed to delete the stand-in and the routers' saved plans. For the first, `electionS` in `core/loop` was made endless. These are a cut of 200 kW on a fifth of Larkspur, in virtual time, with two of three controllers lost; each is the range of three seeds:

| Case | Mean kW with a stand-in | Without |
|---|---|---|
| They die during the cut | 203–204 | 212–213 |
| And traffic then rises by a fifth | 203–204, least 200 | 202–204, least 195 |
| And a tenth of the machines die | 204–205 | 228–234 |
| They are cut off, and traffic falls by a fifth | 203–204 | 223–224 |
| They die 40 s before a scheduled cut | 203–206, in force at its start | **190–194, with a t90 of 12 to 15 s** |

Without it a scheduled cut is not firm on any seed, and the others overshoot by up to 17%. Status would be silent too, and no node could enrol. It stays.

For saved plans, every process of a site of 24 instances was killed in a cut of 8 kW, and only gates and routers were restarted. In one run each, the cut was then 9.6 kW with `plan.bin`, and 1.6 without. They stay, as a cache.

Renewal of a certificate by way of a neighbour stays too. The ledger does not replace it, and without it a long partition would stop gates that routers can reach. Those three are why `control/feed` is not at the review's 3,900 lines.
`core/loop/lost.go` was on the list by its name, but it keeps the baselines of commands that a recovery has lost, and has nothing to do with the roster.

## Routers that enrol

A router's token is of another kind than a gate's, so that a stolen GPU host cannot become a router and read API keys. A router that has a certificate file ignores any token, since 0.5.0's routers could share an environment with a gate that enrols.

Gates of 0.5.0 accept a controller's signature only on a gate's certificate, and routers must be upgraded before gates. So routers keep their certificate files through the upgrade, and the leader refuses to enrol one while it hears an old gate.
That is why the chart still has a StatefulSet for routers, and refuses an upgrade that would delete it unasked.

## Rolling from 0.5.0

The new controllers always set `Unsealed` on the wire, which makes 0.5.0's routers refuse callers' keys. The record holds the key table closed until one leader has heard no such router for 120 s.

`TestASiteRollsFromTheLastReleaseUnderLoadInACut` runs the old binary and replaces each process in turn. Its first run broke ten answers with callers' keys, which were all those that were running when the first new plan arrived.
The import had dropped each member's `Origin`. An old router then took every gate that was under 2 minutes old for one that had lost its seals. On a site that had run for 150 s the same test passed, which showed the cause. Carrying the field over did not cure it at first, since the first entry lets every reporting gate join again, and that cleared it.
On a site of two gates the controllers were the third registrar, and are no longer, so such answers can still break there.

## On Kubernetes

The chart ran on five real nodes in namespaces of one host, with 18 simulated engines and 16 requests a second. A third had callers' keys, and the client did not resume. Each case ran once, and 0.5.0 had failed over a third of keyed requests for 4 minutes when a node was lost.

| Case | Result |
|---|---|
| Two gates are killed in a cut, and restart in their pods | None of 852 requests failed |
| A node with three gates and the leading controller vanishes in a cut | None of 4,895 failed, and 2 were late. The dead gates had left when we looked, 110 s later |
| A node with four gates, a controller and one of two routers vanishes | No key was refused. But 47 streams that were open on that router broke, and 18 requests that the Service still sent to it timed out, of 2,787 |
| Routers are scaled from 2 to 5, and back | The new ones were ready in 2 s. Three of 614 requests got a 503 from a stopping router, probably on connections that the client had kept open |

## The rules in detail, as of 0.6.0

### The roster

The roster lists the gates and routers, each with the random id of its process. It is in the ledger, so a plan names only a roster that a majority of controllers have on disk.
[Machines](../docs/machines.md#join-and-leave) says when a node joins and leaves.

The leader records the joins and leaves of each half second in entries of at most 2,048 gates and instances, and has one such entry in flight. So a whole fleet that starts at once joins over a few entries, and commands pass between them.

Each instance has a **slot**, its place in a plan's lists. The slots of a gate that leaves are barred for 60 s, and then reused. A gate that restarts before it has left keeps its slots.

After [a recovery](../docs/recovery.md#recover-from-a-lost-quorum), the first entry adds every gate that is reporting, so the first plan has the gates that the recovered data lacks. Those that are gone are dropped for their silence.
