# A reserve for moved answers

Figures are from virtual time on simulated accelerators, with the fleets of [taking work back](taking-work-back.md).

## The problem

[Enforcing leases](enforcing-a-lease.md#moved-answers) bounded moved answers by 20 s of the lease. In one schedule a called site held 122 requests a second of a receiver's room, and another site held 1.
That other site then got a lost neighbour's clients, and could pass few of them on. Leases follow need, and a failure moves its answers before any ask can show a need.

## Options

| Option | Why, or why not |
|---|---|
| A reserve of the granter's idle instances, also during its cuts | An idle instance is not spare power, so this could break a limit or a cut. Not built |
| All of the room for each peer | Two peers could count on it at once. Not built |
| **An equal part of the granter's room for each peer** | Chosen. The parts add up to what a full set of leases had before. No peer's part depends on another's ask, so a new leader needs no memory of them |

A lease may now have a reserve and no share, so the choice of a peer needed another weight. On four hard schedules, weighing by the reserve left 367 late and 1,208 refused (commit "Size the reserve for moved answers by the granter's room").
Weighing by the share, with a floor, left 355 and 1,130. That is within chance, and was chosen since it mostly keeps an answer where its conversation goes. Before, they had 657 and 1,393.

## Result

Each cell has late requests, refused requests and schedules that passed. The first row also lacks an hour of other changes. The last adds [a faster client](leaving-a-lost-site.md).

| | Agents, unused seeds 501 to 530 | Agents, 401 to 430, which showed the problem | Short, unused seeds 5001 to 5200 | `called-site-cut-off`, seeds 1 to 12 |
|---|---|---|---|---|
| Leases not enforced | 378, 935, 9 | 457, 1,248, 14 | | 10, 98, 3 |
| A reserve sized by the lease | 485, 1,036, 11 | 724, 1,448, 13 | 1,231, 1,605, 164 | 13, 12, 2 |
| Sized by the room | 407, 997, 11 | | | |
| And the faster client | 359, 743, 11 | 299, 1,008, 13 | 723, 1,189, 164 | 13, 12, 2 |

So the reserve alone wins back most of the loss on unused seeds, nearly all in one schedule. **The share that passes is the same.** No run of the last row passed a lease.
In one schedule of each 30 with agents, moved answers still got a receiver's own requests refused. Two schedules of Short that had nobody late now have 3 and 4.

We had blamed the reserve for `called-site-cut-off` too, wrongly: a site that is cut off reaches no reserve. It fails by unavoidable gaps, and by promises that are over 10% out.

The goal's rows, at a twentieth of the size on one seed, were enough for these kW:

| | Before | After |
|---|---|---|
| Ready | 311 / 358 / 415 | 311 / 358 / 415 |
| No readiness | 124 / 179 / 227, with two steps of single sites missed | 124 / 178 / 226, with three |
| Resold | 211 / 303 / 411 | 211 / 303 / 411 |
