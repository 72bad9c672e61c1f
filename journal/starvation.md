# When routers and gates run out of CPU

## The problem

`long-answers` at a tenth of Larkspur, on a saturated machine, failed 32,640 of 75,084 requests, and 4 never ended. Gates admitted by their engines' room,
and nothing looked at the CPU that relays the tokens. To see it apart from a starved load generator, `bench/starve/run.sh` (kept at `685d1cd1`) confines only the routers, or only
the gates, to one core shared with busy loops, and then makes answers five times longer.

## Why answers failed instead of waiting

Every timeout took slowness for death, and every verdict of death made more work.

1. A late reply marked a gate down, and 1.2 s of silence closed its link. Its answers ran again on gates just as slow: prompts, handshakes and all.
2. A slow router took its own backlog for the gates' silence, decided that it was cut off, and handed its answers back.
3. Clients took the slow router for a hung one and left it for another, which was as slow. After 30 s of that they gave up.

Of 2,078 failures with starved routers, 1,744 were "the router has gone silent", and about 300 "most gates do not answer". We had expected the router's own limits,
six runs and 20 s, to be the cause. They were not among the common errors. The 3 requests that never ended here met the load generator's deadline,
60 s after their last token was due. We found no deadlock, but did not have the records of the original 4.

## What we chose

**Measure lag with a pipe.** CPU use says nothing when other programs take the core, or a quota does. Go runs a goroutine that a timer wakes ahead of its queue, so ticks can
stay on time while sockets go unread. A byte sent through a pipe waits where they do. This is a choice by argument: we did not build the other two.

**Refuse in proportion.** Load is already the integral of admissions, so an integrating controller would swing. One sample counts for at most 4 ms
of the mean, so that a pause is not taken for strain.

**Say so.** From outside, a starved gate and a dead one look alike for longer than the 3 s allow. So a strained node marks its keep-alive frames, in four bytes that
smux and older nodes ignore, and only then do its peers wait longer. The price is a slow verdict on a node that is strained and then loses power.

**Give up only for a reason.** Silent links and lost holds no longer count toward a request's six runs, and a search goes on while instances are merely full. A client stays with a router
that still sends it other answers.

## Measured

Each row is one run of 7,113 requests, on cores of a shared 32-core AMD EPYC, with simulated accelerators.

| Starved | Version | Completed | Refused | Failed | Never ended | Ran again | Late |
|---|---|---|---|---|---|---|---|
| Gates (`gate`, 3 other cores, 2 loops) | Before* | 6,833 | 182 | 98 | 0 | 2,465 | 4,803 |
| | Refusing from 20 to 50 ms of lag | 4,662 | 2,451 | 0 | 0 | 0 | 155 |
| | The same, with lag taken from the first token's time* | 4,028 | 3,085 | 0 | 0 | 0 | 1,644 |
| | **From 10 to 30 ms, with it** | 3,981 | 3,132 | 0 | 0 | 0 | 8 |
| Routers (`router`, 3 other cores, 6 loops) | Before* | 4,909 | 123 | 2,078 | 3 | 3,078 | 4,720 |
| | From 20 to 50 ms* | 5,142 | 1,971 | 0 | 0 | 84 | 3,417 |
| Routers, with 9 other cores | **From 10 to 30 ms** | 4,543 | 2,570 | 0 | 0 | 0 | 61 |
| The whole drill, on 3 cores | A client leaves any stream that is quiet for 4 s* | 5,788 | 1,310 | 11 | 4 | 44 | 4,660 |
| | **Only if its router answers probes promptly*** | 3,944 | 3,169 | 0 | 0 | 8 | 3,360 |

\* The load generator fell behind too, so these runs' lateness is not only Ebbgate's. The third row therefore does not show whether taking lag from the first token's time helps by itself.

The scorer calls these refusals needless, since engines had room. A healthy node's lag is about 1 ms. A drill whose generator stalled for 0.5 s refused nothing for it.

`long-answers` at a tenth, at half speed on 10 cores, is saturated again, with gates at about 40 ms of lag. Of 75,084 requests it refused 27,791, and **none failed, never ended or ran again**.

## What is still broken

- That run does not pass: 25,725 requests were late, and its generators stalled for up to 4 s. It has still not run at a tenth with enough CPU.
- With the whole drill on one core, the load generator stalled for over a minute, and most requests failed or never ended. That was before [the client's changes](#answers-that-ran-twice-on-a-host-with-no-cpu-left), and has not been run since.
- With 40 routers, 20 gates and the fault proxies on three cores, `island` at a fiftieth failed a third of its requests. The proxies are the network there, and we think that they held bytes for seconds.
  A network that slow still looks dead.

## Answers that ran twice on a host with no CPU left

`long-answers` once ran its host out of CPU, and 636 answers ran twice. To see why, the whole drill was pinned to two cores. No client got a wrong token: each second run continued the first. There were two causes, and a third for answers that never ended.

- **A gate took a starved engine for a slow one,** 0.1 to 0.3 s after it began. A gate uses little CPU and is woken first, so its mean lag was 5 to 10 ms, short of strain, while the engines beside it stalled.
  It now gives no such verdict while its mean over 5 s is above 3 ms of site time. That also covers a fast clock, on which a few real milliseconds pass for a slow engine.
  We first subtracted the host's jitter from each request's time instead. The engine's measured speed then gave the same verdict.
- **A starved client took its own backlog for its router's silence.** It needed over 3 s to reach the next router, and by then the gate had stopped the answer. `resume` now counts its own stalls, and while they go on it stays.
  We did not make gates keep unread answers longer, since on a full host that spends CPU on answers that were really cancelled.
- **Nothing shed load when the client was the one short of CPU.** Routers had room, so its backlog grew until answers passed the load generator's deadline, 60 s after their last token was due. None was stuck.
  A client whose stalls pass a second now refuses new requests, as a router does.

```sh
taskset -c 0,1 ebbgate drill faults/long-answers --scale 0.0125 --machines 5 --routers 10 --out out
```

Each row is one run of 9,426 requests. Other work shared the two cores and varied, so only rows of one pair, which ran side by side, compare closely. The scorer calls every run invalid, since the generator fell behind.

| Pair | Version | Completed | Refused | Failed | Past the deadline | Ran twice | The client's longest stall |
|---|---|---|---|---|---|---|---|
| 1 | Before | 8,197 | 747 | 141 | 341 | 118 | 17 s |
| 1 | The gate's change, and a client that stays for 30 s | 7,969 | 1,122 | 0 | 335 | 49 | 29 s |
| | It stays longer after long stalls | 7,446 | 465 | 0 | 1,515 | 0 | 31 s |
| | It also refuses | 6,176 | 3,250 | 0 | 0 | 0 | 3.5 s |
| 2 | Before | 8,210 | 537 | 312 | 367 | 110 | 40 s |
| 2 | **All of it** | 5,826 | 3,600 | 0 | 0 | 0 | 3.3 s |

The price is throughput: 29% fewer answers complete, since a client that refuses has no queue to work off later. Over half of those that do are still late.
A client with 150 ms stalls that keep coming also takes 30 s, not 1.5, to leave a router that has really hung.

## A keyed request that ran twice with no fault

On separate machines a client once left a congested router, and a second engine started its request. The code allowed it in two ways; we could not tell which it was. A router
that heard no home in 0.2 s committed anyway. And one that had reached a single home was outvoted by the second router, which returned at a majority and never heard of it. Now a router
whose round trips are slow waits 2 s for a first home, and a repeat hears all three. A router that reaches no home for longer still runs the request.

## Two failures within one gap

The waits over 3 s in virtual time were each two failures in a row: up to 1.6 s to leave a hung router, then 1.2 s for a gate. Four changes bought margin without a shorter fuse for an answer that nothing has hit yet.

| Change | Saves |
|---|---|
| A link was closed one tick later than documented, at 1.2 to 1.4 s | 0.2 s |
| No wait for a home or a gate whose link is already given up | Up to 0.8 s in an island |
| A link is given up at 0.6 to 0.8 s while an answer on it has just been moved | 0.4 s |
| Clients notice a hung router in 0.9 to 1.2 s, now that a slow one is told from it | 0.4 s |

Seed 62 of the random faults went from 3.04 s to 1.79 s on real processes. In 400 virtual schedules the longest wait is 2.86 s. Three failures in a row still pass the limit: seed 3863 had 4.01 s, until [later](one-implementation.md#what-the-shipped-logic-got-wrong).
The virtual model also changed: it had charged an attach the 1.2 s of a link, where routers wait 0.6 s. That alone cleared three of seven failing seeds.

## A gate that stutters and then freezes

The 15 s of patience made a 15 s gap on an empty site, since a machine often stutters before it hangs, and so has said that it is strained.
One strained end now doubles the usual silence, and the gap is 2.2 to 2.4 s. The 15 s remain where both ends are strained: the shortage is then probably everywhere.
We considered a limit that follows the longest silence that a link has survived. It would have had to lie between 1.6 and 2.2 s, which leaves it nothing to adapt to.

The starved runs above were not repeated on quiet cores. On a machine too busy for a valid run, neither this nor 0.3.0 failed or lost a request with starved gates.

## A dead pool

A standing connection to each engine would not have closed the second in which a gate does not know that it is dead: an engine whose core has died keeps its HTTP server. So the request finds out.
If the engine refuses the connection or answers with an error status, and then fails its health check, it started nothing, and a 503 is still true.

## The rules in detail, as of 0.6.0

### When a router or gate is short of CPU

Each node measures its **lag**, the time that arrived data waits to be read (`ebbgate_lag_seconds`). As lag rises from 10 to 30 ms, the node goes from refusing no new requests to refusing all, with the reason `busy`.
It keeps the answers that it has, and its peers allow it twice the usual silence before they move them, or up to 15 s if they are short of CPU too and have seen other links stall. Running short of memory shows as lag too.

While a gate's lag has averaged over 3 ms for some seconds, it takes no engine for slow, since the engines share its CPU.
Over 10 ms it gives a silent engine 10 s more, or 0.8 s if the engine's server still answers promptly while its counters, or its plain streams, stand still.
