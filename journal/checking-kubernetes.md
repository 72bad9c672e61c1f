# Checking Kubernetes, canaries and the gateway

The chart, the canaries and the gateway had been tested only by their authors. This pass listed what the manual promises, recorded what clients sent and got, and compared the two.
Engines and meters are simulated in every figure. Each case was run once unless a count is given.

## On a cluster

Five real nodes of Kubernetes 1.34 shared four cores, with Kubernetes's default timeouts, which the project's test shortens. There were 18 engine pods and 16 requests a second.
The client never repeated a request, checked and timed every token, and gave a third of its requests its own idempotency key. The first six rows and the upgrades were in a cut.

| Promise | Seen |
|---|---|
| Idle pods are removed first | From 25 pods to 18, all seven had no answer. Those with 37, 38 and 40 stayed |
| A pod that starts does not dent a cut | As seven started, a cut of 12.1 kW never fell under 13 |
| Engines roll | 1,179 requests, none failed or late |
| Nodes drain | Two in turn, the leader's first: 1,238 requests, none failed or late |
| A revoked key stops working | In 2 s |
| A new model does not flap | 503 while it loaded, and then 200 |
| Upgrade; roll back while routers go from 2 to 5 to 2 | 2,693 requests, none late, **two refused** |
| A deleted pod leaves at once | It was `stopping` at the first look, and gone within a second of its last answer |
| `trial` records a site's own traffic | 148 of 148 requests |
| `attached`, on a StatefulSet | It served and drained. **A failed engine was not restarted** |
| `helm upgrade` leaves an HPA's count | It did, with `--force-conflicts` too |
| Bad values are refused | Unknown names were. **Numbers as revisions were changed in silence** |
| Nobody need act when a node is lost | **Its controller was not replaced** |

The first cluster served 14,375 requests before any fault, and none was late. Three failed in routers' rollouts, as described below. Sixteen got a 429 for a slow network or CPU, all within 30 s, while pods started and an emulator shared the cores.
That is 0.13% in all. I took those 16 for starved cores and did not prove it: six rollouts of the routers refused 2 of 1,406 in that way, and 0 of 1,337 with the emulator gone and the nodes' own programs at the lowest priority.

## A lost node

A StatefulSet waits for a lost node to confirm its pod's deletion, so the site stayed on two controllers. That looked harmless until I ran `helm upgrade` in that state.
The rollout restarted a second controller, which waited to hear from the first. The site had no leader, and 434 of 532 requests with callers' keys failed in the 100 s that I watched. Nothing would have ended it.

| Option | Result |
|---|---|
| Five controllers | Bears the first loss, but losses add up |
| Taint the node `out-of-service` | Not built. It needs a right to every node, and tells Kubernetes that other people's pods have stopped too |
| Delete the pod and its claim | Not built. It would serve local volumes, but a node that is only cut off from Kubernetes would leave two controllers with one name and two disks |
| **Delete only the pod, by force, after its grace period** | The volume fences the old process: one node mounts it, and one process locks it. The annotator needs one more right, to the controllers' pods by name |

The chart's routers, controllers and annotators now also leave a lost node after 10 s, and not 300. With the same loss and upgrade, the router was back in 62 s, and a leader in 98 s.
Callers' keys still failed for the 89 s between the upgrade and that leader. The cut held throughout. The fencing is reasoned, and was not run against a cloud's disks.

## A commitment that is out of reach

The autoscaler's metric took every further busy instance to add to the offer. These offers, in kW, are from virtual time at a twentieth of Larkspur:

| Large instances | 50 | 120 | 260 | 586 | Running answers that end within 10 s |
|---|---|---|---|---|---|
| `larkspur-peak` | 34 | 110 | 284 | 493 | 86% |
| `production` | 33 | 111 | 198 | 225 | 58% |
| `day/long-reasoning` | 37 | 70 | 79 | 81 | 28% |
| `workloads/long-answers` | 0 | 3 | 9 | 14 | 12% |

A cut empties no more instances than there are answers that end by its deadline. The need now stops at the size that keeps so many busy, beside the packed ones. That bound has no fitted number.
I also lowered the cap from 1.5 instances for each running answer to 1, past which one adds less to the offer than it draws while idle.

| Asked for 1,000 kW | Before: large/small, kW | After |
|---|---|---|
| `larkspur-peak` | 970/269, 597 | 645/179, 533 |
| `production` | 653/54, 231 | 365/36, 219 |
| `day/long-reasoning` | 613/60, 75 | 126/40, 65 |
| `workloads/long-answers` | 930/292, 26 | 94/67, 0 |

Sizes for 150 kW on the first two, which is within reach, did not change. The last row still asks for 94 instances that offer nothing, and no longer finds the 15 kW that 586 could give.
I rejected two rules on paper. Giving up on a commitment that is out of reach would swing the pool by hundreds as traffic crossed that line. Following the measured offer for each instance cannot start from a pool that offers nothing.

My first test asked that halving the size lose a fifth of the offer. The fix missed that by 0.6 kW, in offers that wander by 10, so the test now compares the offer with the instances' idle power.

## A canary and the offer

Only lanes for each revision would let a canary's instances offer anything, and I did not build them. I checked instead that the autoscaler's metric makes up for the loss. For 40 kW on `production`:

| Weight | Offer on 70 instances, kW | After three rounds of scaling |
|---|---|---|
| 0 | 55 | 74 instances, 53 kW |
| 0.05 | 51 | 74, 57 |
| 0.25 | 37 | 91, 52 |
| 0.5 | 23 | 124, 49 |

Each of the last was firm. A site with no spare accelerators still loses the offer.

## On plain processes

Two sites of 40 instances ran behind real Traefik, at 50 requests a second. A fifth of the requests could run anywhere, one in twenty could wait, and a third had callers' keys.
One site went from no canary to weights of 0.1 and 0.5, lost a canary's machine, and finished its rollout in a cut. Of 16,083 requests, none was refused, late or wrong.

| Weight | Share in the cut | Offer, all of it called | Mean cut |
|---|---|---|---|
| 0.1 | 9.8% of 3,392 | 42.5 kW | 42.6 |
| 0.5 | 50.3% of the 523 that could not leave | 21.5 kW | 21.9 |

Tenants' work went to the peer, and waited for up to 25 s. An answer of 5,000 tokens passed through Traefik whole.

Reading the leases showed a fault that this small run could not. A peer granted its whole room while any one of its instances had the asker's revision, but guests run only on those.
So every rollout across a fleet made offers false. A peer now grants those instances' share of its room.

## Smaller faults

- **The refusals in routers' rollouts.** A node closes a connection once its last reply is acknowledged, and clients delay that by 40 ms. A pooled client reused the connection meanwhile. The router now ends its side at once, and twelve more rollouts had no such failure.
- **The engine that was not restarted.** A kubelet runs `preStop` after a failed liveness probe too. The hook waited for a gate that was not stopping, for up to the grace period of two hours.
- **Revisions.** YAML made `3.10` the same as `3.1`, so answers could move between different weights. `20270108` became `2.0270108e+07`, which no weight names.
- **The chart's route** sent `/readyz` through the gateway's check of keys, and clients that resume take a 401 for a ready router. I found this by reading.

## The cluster test

It now loses a node that has a controller, never taints it, and sends callers' keys. Two runs took 324 and 335 s, with 1,569 and 1,585 whole answers, and none refused or lost.
As the node was lost, their 5 kW cuts dipped to 3.1 and 2.4 kW. I did not time those dips.

My host has cgroup v1, so I ran the harness under QEMU with Debian's kernel 6.1. The first try failed at once: `unshare`'s own process stayed in the cgroup, where the sandbox could not see or move it.
With that fixed, four nodes became ready. With one node, a pod ran under its memory limit and every cgroup was put back. The emulator is too slow for the whole test, and had no systemd, so neither has been run on v2.
