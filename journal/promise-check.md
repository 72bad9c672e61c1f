# A check of the promises, from outside

The scorer and `e2e/audit` grew up with the product, and may share its blind spots. So before 0.4.0 a third client and checker were written from the user docs alone. They are not kept in the repository.
All results come from simulated accelerators.

## What was listed

1. An accepted request gets one whole answer on every API. A refusal starts no work, and says when to retry. Requests with one `Idempotency-Key` share an answer.
2. A request stays in its class's pools, and with the model that began it. A `never_downgrade` key stays in the first pool.
3. Tokens are on time, and a failure costs at most 3 s.
4. An acknowledged command survives and runs once. Status is right to 10%, and says `short` if the cut is not there at 10 s.
5. A rolling restart costs nothing. Stored data opens whole, and 0.3.0's commands work or have an upgrade step.
6. Bad input gets a quick error that names its cause.

## How it was recorded

Every node was a process on one host's loopback, with three controllers and three routers. The client used chat, completions, Responses and Messages, three quarters of it streamed.
It sent reasoning, tool calls, capped answers, pairs of sampled requests with one key, and agents' sessions of eight turns with prompts of 10,000 tokens and more.
It went straight to routers, with and without keys, and through `connect`.

For each request it kept the settings, every try, the text, calls and usage, and each token's time. The checker compared those with the tokens that the simulator must make, with the engines' logs, and with true power.
Each controller's status was read twice a second. Eight breaches were planted in a record, and the checker found them all.

| Run | Site | What happened |
|---|---|---|
| Faults | 72 instances, 12 machines, 4 racks; 28 requests a second | Three cuts, one out of reach. Engines, gates, racks, routers, the leader and all controllers were killed or paused. A disk was wiped, nodes were restarted, and a burst came |
| Racks | The same, with a commitment and `flex_ahead_share: 0.6` | A rack's machines, gates alone and engines alone were paused. A scheduled cut ran through the death of all controllers, and another was postponed |
| Overload | 8 instances of 24 places, at 70 requests a second | Bad input; then one machine was killed and one paused while the site was full |
| Upgrade | 24 instances, from 0.3.0 | Every node was upgraded under load, and during a cut, which the changelog advises against |

## What broke

The first pass was at 7c260cb, much of it on a host with twice as much work as cores.

| Breach | Evidence | After the fix |
|---|---|---|
| Routers closed healthy links as silent | 26 in 130 s with one cut and no fault, all idle for over 1 s. 0.3.0 closed none | None |
| A new leader that heard no gate overstated the cut | `holding` at 9.1 kW for 4 s, when the truth was 3.2 to 4.1 | Better, but see below |
| Unstreamed answers ran twice with no fault | 8, all on the small model. Most were stopped after about 240 ms, which is how often such an answer is read | None, but the host was quiet, and a quiet host had shown none before |
| Answers moved from one hung engine to another in the same rack | Gaps of 4.7 and 7.4 s | At most 2.5 s, in two runs |

While the host was starved, about 1% of answers were late, and a paused rack gave gaps of up to 4.5 s. The docs exclude nodes that are short of CPU. No answer was lost or wrong even then.

## The last pass

All four runs were repeated at 1b3f08f, on a quiet host.

| | Result |
|---|---|
| Requests | Of 33,307, 30,726 were whole and right, and 2,551 were refused before any work, all but one in the overload. 30 had no key, and ended in an error with their router |
| Pairs with one key | All 1,463 that were both served got one answer |
| Time | None was late outside a fault. The longest gap in one was 2.5 s, leaving out 48 direct clients that waited for a paused router |
| `never_downgrade` | None of its flexible requests ran on the small model: 0 of 947 under `flex_ahead_share`. Other keys make up its part, so about 68% of theirs moved, and 52% of all |
| Cuts on 72 instances | Three within the offer reached 90% in 5.9 to 7.9 s, one of them with no controller. The one out of reach was `short` by 5 s. No status overstated them by a tenth of the command |
| 0.3.0's data | 707 commands, a cordon, and the records and reports that were compared read the same. Its config, keys, certificates, request logs, drill history and local cluster opened |
| 0.3.0's commands | Those that were run work. Only `load --sampled` has left the help, as the changelog says |

Two things remain:

- **A flexible answer that is not streamed can change models after a failure.** One ran for 6.6 s on the large model, lost its machine, and ran again on the small one. Two did so in the last pass.
  The client had seen nothing, and `model` was right. But the guarantee said that an answer stays with the model that began it. It now says so from when a client has any of it.
- **Status can be high for a few seconds as the first upgraded gate joins.** It gave 5.6 kW for a true 3.0, with health at `outage`.

## After the last fix

The main run was repeated at c465929, beside the test suite, so the host was busy. Of 15,314 requests, 15,297 were whole and right, and 17 had no key and ended in an error with their router. No status overstated a cut.

But 3 of 669 pairs with one key got **two different answers**:

- In two, the first's gate had just been killed, and the second came while the first was being moved. The docs allowed that, though the first client then went on too.
- In the third, no gate that held an answer had failed. The first began 0.07 s before a paused rack woke, and the second 0.35 s after. Two of the key's three gates were that rack's. They never heard of the first, and then outvoted the one that had.

[Both kinds are fixed](keys.md#two-polls-must-meet). In a repeat of the run, all 673 pairs got one answer.

## A second check, with real partitions

The client and checker were then read again by someone else, and made stricter. Pairs with one key now use every API, streamed or not, and are compared in text, reasoning, calls, id and model.
A paused gate or a moving answer no longer excuses a second answer. Nine breaches were planted in a record, and the checker found them all.

| Run | Site | What happened |
|---|---|---|
| Separate machines | 240 instances on 24 machines in 6 racks, with 4 routers and 3 controllers, each on its own host. Ten minutes of the real day from 14:00, with agents, at 126 requests a second and 4 bytes a token | Three cuts. A machine, a rack, a router, a router with a machine, and all controllers lost power. Racks, gates, a router and a controller were paused. There were five partitions, among them a rack with a router, and half of the site |
| Faults | As before, on one busy host | Also several gates at once, and all gates for 2 s |
| Pairs | The same site, with 80% of requests sent twice under one key | Three or four gates failed every 8 s, some with a router |

### On separate machines

This ran once, at f94aa44, before the fixes below. The hosts had CPU to spare.

| | Result |
|---|---|
| Requests | Of 81,645, 81,519 were whole and right, and none was refused. 73 were still running at the end. 51 had no key, and ended in an error with their router. **Two failed** |
| Pools | None ran outside its class's pools |
| Pairs with one key | Of 7,198, **193 got two answers**, all in or at the edge of the two partitions with routers on both sides. One more came after its finished answer's gate had died |
| Time | None was late outside a fault. **56 that shared a key waited for 4 to 26 s.** Five contexts of over 50,000 tokens waited for 4.5 to 18 s, as the guarantee allows. 173 direct clients waited on a router that was paused or had lost power, since they do not leave a silent one |
| Commands | Both cuts within the offer reached 90%, in 5.3 and 3.6 s. One outlived a loss of power at every controller, a second after it was given, and its id did not run twice. They were deep: 34 kW for 23, and 37 for 27. The one out of reach was `short` by 5 s |
| Status | One of 1,861 readings overstated a cut by a tenth of the command: 33.1 kW for 30.7, with the site split in half. Just after that split it was low, at 19 kW for 26 |

### What broke

| Breach | Evidence | Now |
|---|---|---|
| `connect` gave up on an unstreamed answer at its second router failure | The two that failed had run for over five minutes, and three routers were healthy. Only a heartbeat restarted the 30 s of patience, and such answers have none. On one host, 5 of 9 failed that way | Fixed: 0 of 9 |
| A shared answer stood for 10 s when a router and its gate died together | 30 of 4,840 requests in the run of pairs. The reader had come back at once, but its dead try was still waited for | Fixed for a reader that has any text. One without still costs 10 s: 2 of 4,963 |
| A client that joined a moved answer got its reasoning under both names | 5 in that run. A client that reads both `reasoning` and `reasoning_content` saw it twice | Fixed: none |
| Both sides of a partition answered one key | All 117 direct pairs on opposite sides did. The guarantee allowed it only where a router reached none of the key's three gates | **The guarantee was weakened** to say so, and [restored](promises-restored.md) in 0.5.0 |
| Clients that share a key waited for over 3 s | A new one waits while the answer's gate is silent, and all wait for a reader beyond a partition. Only `requests.md` said so | **The guarantee was weakened** to say up to 30 s, and restored in 0.5.0 |

One alarm was the client's own. With all gates paused, it spent its six tries at once and lost the answer. Now it pauses between rounds, as `resume` does.

### On one host

The runs of faults and of pairs were repeated at e977161, with every fix in.

| | Result |
|---|---|
| Requests | Of 18,831, 18,744 were whole and right, and in their pools. 26 had no key, and ended in an error with their router. 61 got a 503 while all gates were paused; 7 of those were second clients of a key whose answer had begun |
| Pairs with one key | Of 3,917, 3,901 got one answer, though some 250 of those were moved. 16 got a second because the finished answer's gate had died, as the guarantee allows |
| Time | None was late outside a fault. One gap passed 3 s: a key's second client waited 4.5 s for a paused gate |
| Cuts | Two reached 90% in 6.1 and 7.0 s, and the one out of reach was `short` by 5 s. None of 1,161 readings of status overstated them |

Ten minutes earlier, at 0f355be, the host had twice as much work as cores. Then 47 of 13,882 requests were late by up to 0.6 s with no fault, 45 of them in a burst in which routers refused work for want of CPU or network.
The quiet repeat had none, so the host is the likely cause, but they were late all the same. In an overload of 8 instances at f94aa44, 2,897 of 6,383 were refused before any work, and none of the rest was late outside a fault.

### Three changes to the tests

- **Asking again after `limit: busy`** is weaker, for a good reason: on a crowded host that refusal is right. Tests that use `call` would now miss a node that says `busy` wrongly for under a minute.
  The router's own tests still check when it does, and the audit still reports a needless refusal.
- **Skipping seven costly scenarios on two cores** weakens only a plain `go test` there, and says so. `.ci/run` gives enough time for all. They include `three-hours` and `production-with-faults`, so such a run is no check of a planner change.
- **Removing the list of known misses** is stricter, since any finding now fails. Its last entry went with a change that was not aimed at it, so that may have been luck. But `three-hours` at a fiftieth was then firm on 12 of 12 seeds, though steady on only 6.

## What was not checked

Packet loss, full or slow disks, clock steps, TLS to clients and HTTP/2, embeddings, adapters, key caps and priorities, ceilings, OpenADR, the dashboard, and real engines.
The 0.3.0 ledger had no snapshot yet, and the upgrade was not repeated in the second check. Refusals were not tested for being needless, and the figure for a rack's loss was seen in status but not tested at its limit.
The last fixes were not run on separate machines.
