# CU4: an area's cut sags as one of its sites loses its links (open)

**Found by** drills of an area's call. All figures are from virtual time on simulated accelerators.

**How it shows.** Two sites of 48 large instances cut 88 kW, and one is cut off from all others. The area's cut falls to about 64 kW within 2 s, and is under 90% for 7 s.

**Cause.** That site could cut 32 kW of its 44 alone. Its other work runs at peers, and all of it comes home at once. Each such answer must go on within 3 s, so its prompt is read again on an idle instance, which then stays awake until the answer ends.
Packing them instead would make them late, and being on time ranks first. The other site cannot make up for it in time: the rise takes one second, and its own answers take 6 to 10 s to end.

**Tried,** on three seeds from 41000. 90% of the call is 79 kW.

| Rule | Held before, kW | Least after | Seconds under 79 |
|---|---|---|---|
| As shipped | 89 to 91 | 62 to 67 | 6 to 7 |
| Move the part at the first sight of trouble, not after 3 s | 89 to 91 | 63 to 68 | 4 to 6 |
| Keep the whole dip in reserve, by cutting 115 | 115 to 116 | 43 to 47 | 6 to 7 |
| Ask for 56, which the sites could cut alone | 57 to 62 | 58 to 59, of 56 | None under 90% of that |

A reserve makes it worse, since it can only come from sending more work away. Moving sooner leaves the dip, and [moves parts for nothing](../one-call-for-an-area.md#moving-a-shortfall) at every election.
So only a call within `available_alone_kw` is firm through this fault. Offering no more would halve this area's offer, for a fault that status reports within about a second.

**Its other triggers,** on one seed each:

- A site was cut off for 40 s, from 15 s into the call. The area was back over 90% 8 s later, and stayed there for a minute after the links returned. The report of 71% came from a larger fleet, which was not run.
- One site lost all its controllers. Its cut fell from 45 kW to 39 as its leases lapsed, but the other had taken that over, and the area's never fell under 88. A site that is alone in its area has nobody to do so.

**A split within a site.** A site of 500 instances holds 120 kW, and is split in half for 40 s. About 1,150 answers have their router on one side and their engine on the other, and all are read again at once.
These are ten seeds from 91000. Both rules offer 153 kW, and complete the same requests with none late or refused.

| Moved answers | Least second, kW | Seconds under 90% |
|---|---|---|
| **Queue on busy instances, as shipped** | 73 to 87 | 3 to 6 |
| Ask the open lanes first (`lanesfirst`, in the commit "Try small changes for the open bugs of admission and the planner") | 65 to 83 | 3 to 9 |

Those answers must go on within 3 s, so their reading cannot be put off, and the trial was not kept. On three seeds each, cutting off a fifth of the machines left at least 111 kW, and parting half of them from two routers 103.

**Since then,** the dip has been [bounded by physics, and its aftermath shortened](../riding-through-faults.md). Leases now outlive controllers, and parts move after 2 s.

**Test.** `TestAnAreasCutHoldsAsOneSiteLosesItsLinks` is expected to fail.
