# On Kubernetes

The chart of 0.5.0 installed, and cuts worked, but a platform team could not have adopted it. It ignored most settings in silence, fought HPAs, and removed a pod with 38 answers beside 12 idle ones.
A revoked key worked for 81 s. A trial with no controller emptied the site's own Service. Engines and the meter are simulated in every figure here.

## The trial

The trial had to be unable to take a site's pods out of service.

| Design | Result |
|---|---|
| A gate with `--observe` in each pod, always ready | Built, and kept for those who do it by hand. But a pod is unready while any container is, so a bad image tag, a missing secret or a bad config still empties the Service. Adding it also restarts every engine |
| One observer outside the pods | Chosen. The trial only ever read `/metrics`, which a pod that a balancer feeds already serves on the network |

The observer finds pods through a headless Service, so it needs no right to the API, and no controller or secret. The test breaks its image on purpose, and checks that the site's pods keep their resource versions.
It has been run on two pods. One observer's limit is not known.

## Gates in a site's own pods

A mutating webhook would need certificates, and when it is down it either blocks pods or starts them with no gate. The chart writes a patch instead, which can be read and kept in git.

In the chart's own pods the engine is a sidecar, and so stops last. A site's engine is an ordinary container that gets SIGTERM with the gate. The patch gives it a `preStop` hook that calls the gate's `/drained`, which needs no shell in either image.

## One annotator

Three needs had one answer, which is to write an annotation:

| Need | Annotation | Result |
|---|---|---|
| A pod cannot see its node's labels | The labels, which the gate reads as a file | Gates have no token, and no right to the API |
| Kubernetes does not know which pods are idle | `pod-deletion-cost`, in steps of four times the answers | The packed pod outlived a scale from 12 pods to 7 or fewer in every run |
| Kubelets refresh volumes about once a minute | The files' versions, since any change to a pod refreshes it | A change of keys took 1.5 to 2.9 s |

It asks gates for their counts, and not the controllers, so it needs no key of Ebbgate's and works with no leader. It makes at most 20 patches of cost a second.
Outside a cut, lightly loaded pods change between idle and one answer all the time, so on thousands of pods only the packed ones will be marked rightly. Those are changed first. That size was not run.

It uses two calls of the API, a watch and a patch, in 150 lines. I did not add client-go, whose dependencies every gate and router would carry.

A gate waits for its labels, and does not join without them. Labels decide which feeds' limits count its power, so a gate with none could overload a feed.

## Helm and HPAs

Leaving `replicas` out is the usual advice. But on the upgrade that first leaves it out, Helm still owns the field, so Kubernetes resets it to 1. Always repeating the live count would make a rollback restore a stale one.
The chart repeats the live count until `managedFields` shows that the scale subresource has taken the field over.

## Refusals in a rollout

A stopping router added `Connection: close` to requests that came during its notice. Two kinds of connection escaped that, and brought a request to a 503: one that lay idle throughout, and one whose answer began before the notice and ended after it.
I first closed only the idle ones, and a drain still got one 503. With both closed there has been none.

## From 0.5.0

The documented steps were run once from 0.5.0's chart and binary, under load: 516 answers were whole, none was lost, and routers of 0.5.0 refused 3 as they stopped. The steps for a lost quorum then worked on the same cluster.

## The test

`e2e/kubernetes` runs four nodes in namespaces. Its first whole run on two cores refused 64 of 1,145 requests. 58 came while I compiled on the same cores, and one was the 503 above.
The other five came as containers started: kubelets starved routers for about 100 ms, which routers took for a congested network. With Kubernetes's own programs at the lowest priority, as if they had cores of their own, none was refused.

The three runs with every step took about 346 s each, on two cores. Each had about 1,580 whole answers, and none refused or lost. The canary gave 10 of 179 to 199.
A command of 5 kW held 7.2 to 8.8 kW on average in each step, since this site cuts in steps of over 1 kW. In the two runs that recorded it, the least cut was 6.7 kW as pods started, and once 3.9 kW as a node was lost.
