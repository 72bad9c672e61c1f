# Keys on a table

This is the request path's side: what routers and gates do with a handle and a record. All engines here are simulated or mock ones.

## The problem

In 0.5.0 three gates voted on each key ([sealing-answers](sealing-answers.md)). They were the least stable machines of the site, and nothing agreed on who they were.
Diaries, a census, [fencing](fencing-rosters.md) and [arbiters](arbiters-and-diaries.md) each tried to infer who might still remember a key. Keys had 111 of 582 bugs, and four ways to a second answer were still open.

It also failed on ordinary fleets. With 12% of gates replaced each minute, 71% of callers' keys were refused. Killing two machines of five and two routers refused 58 of 586 keyed requests, and failed 23.
And it served few requests, since `resume` and `connect` make private keys, which need no agreement at all.

## The design

**A private key has a handle.** The gate writes 4 bytes of its name's hash and the run's 8 random bytes into each event id. They go inside the origin, after its last field, where 0.5.0 stops reading.
A router takes the address from its own roster, and the gate checks the key and the body's hash, so a handle needs no signature. A handle that leads nowhere is the ordinary case of continuing from the client's text, which is all that another site needs.

**A caller's key has a record.** Claim or Move comes before a commit, and Finish before the end. That alone gives one answer. All that the router guesses about who is alive is in `follow.go`, and a wrong guess costs an error or a wait.

**One client streams.** A moved answer goes on from its mover's text, so a second streaming client may have more text than the new run, and cannot join it.
The registrars handled that with a claim from each reader each second. On a table that would be 25,000 more writes a second at 2,500 ten-second answers a second.
A client with no text can join any run. So a second client waits with none, and the gate, which sees the readers anyway, says when it may join.

`core/attempt` went from 4,845 lines to 2,510. The change that made the switch removed 4,800 lines outside tests, and added 1,200.

## Options

| Question | Taken | Left, and why |
|---|---|---|
| How a second client waits | It reads the record and asks the gate, at pauses that double from 20 to 250 ms | Waiting at the gate needs no polls, but the waiter would miss a Move, join the old run and then fail |
| When a repeat of a finished answer sends Finish | Before its first piece | At its end, a slow replay can outlast the record, and would then lock the key for 2 more minutes. Before the attach, each repeat of a lost answer would prolong the record |
| A Claim whose reply is lost | The router refuses, and sends Release. If that is lost too, the retry finds that the first run never started, and replaces it at once | Treating that run like any lost one would make every retry after a 503 wait 10 s |
| New keys while the table is away | After one failure a router reads the record first | Placing first would hold a reservation for most of a second for each doomed request, at the cost of requests with no key |
| A stopping gate whose readers wait for the table | The router closes the stream once it has the last piece | Refusing new readers would keep repeats from their answers for as long as the gate drains |
| Handles for callers' keys too | No | A resume would then need no quorum. But it could join a run that has been replaced, and would learn so only at the end |
| The gate link | The same protocol, with added fields | A new one would part the fleet in two during an upgrade. Answers pass both ways between gates of 0.5.0 and later ones |

### Overlapping the Claim with placement

The Claim follows the reservation, since it names the gate and the run. Neither way to overlap them was built, so this is reasoning and not a measurement.

- **Claim the first candidate, with a run id that the router chooses.** That saves one round trip to a gate if the candidate has room. If it has none, a second write follows the first, and a write takes several times as long as that round trip.
- **Claim with no place, and record the place after the commit.** That saves all of placement, but adds a write to every key, and two to every refusal. A router that dies between the two leaves a record that leads nowhere.

The gain is at most placement's time. With a short prompt the whole relay adds about 1 ms to a first token, and the Claim was inside its 5 ms without it. It may pay on a site whose gates are milliseconds away.

## What the simulation found

`TestAKeyHasOneAnswerAndEveryClientEnds` runs the shipped decisions and the shipped table in 4,000 seeded worlds, with up to four clients and six faults each. Up to a quarter of the table's messages are lost, and as many come up to 8 s late.
It found no second answer. It finds one if the table lets any run finish, or opens at once after losing its data. About 4% of its clients get an explicit error, as when a finished answer dies with its gate. A lone client that names its tries never does.

## Wrong guesses

- **"A run with no reader is free to join."** Its reader may be about to move it. In the simulation one cut link was enough to fail a second client that came just then. A run must now have had no reader for 2 s, or 0.1 s if the newcomer may be the same client. That was 0.25 s at first, which made first tokens late in the audit.
- **"A reader renews each minute, so the record stays."** A client behind a gateway that ends connections after 40 s never renewed, and its long answer was forgotten after 3 minutes. The registrars had had the same bug. A request now renews as it joins.
- **"Routers of 0.5.0 will finish what they have begun."** They do, unless two gates are under 2 minutes old. A later roster has no origins, so they take those gates to have lost their diaries. On a site 70 s old, 10 running answers failed, and at 130 s none did. The upgrade's steps say to wait, which is cheaper than keeping the origins.

## Figures

`go run ./bench/relay --machines 10 --rate 80 --threads 2 --gate-threads 2`, on four cores of a busy host, with one controller. These are µs of CPU a token, as medians and ranges of three alternating runs.

| | Router | Gates | Controller | First token at the median, ms |
|---|---|---|---|---|
| No key | 8.3 (7.1 to 9.3) | 8.9 (7.4 to 9.9) | 1.0 (0.8 to 1.0) | 3.2 (2.4 to 4.0) |
| A private key | 8.6 (8.4 to 8.9) | 9.3 (8.6 to 9.3) | 0.9 (0.9 to 1.0) | 3.2 (2.6 to 3.3) |
| A caller's key | 10.6 (7.9 to 10.8) | 10.0 (7.0 to 10.1) | 3.7 (2.5 to 3.7) | 5.5 (2.6 to 5.5) |
| A caller's key in 0.5.0 | 11.1 (10.9 to 12.1) | 16.5 (16.2 to 18.3) | 0.8 (0.8 to 0.9) | 4.2 (3.6 to 4.7) |

A private key adds 4%. A caller's key adds 20% at the router and gates, or 34% with the controller, where the goal is 15%. The ranges are wider than the first of those.
At 80 keys a second nearly every write has a sync of its own, which is the controller's 1.3 ms a key.

In a rolling upgrade from 0.5.0 in a cut, of 2,316 requests, none with a private key failed. Callers' keys were refused until 118 s after the last router was upgraded.

`EBBGATE_SOAK_MINUTES=20 go test ./e2e -run NeverStopsChanging -timeout 30m` replaces one gate of ten each minute, in a cut, while routers come and go. Half way it loses three gates, a router and the leader for two minutes.
Of 11,340 requests with a caller's key, none was refused, and none of the 2,520 keys with three clients had two answers. The cut of 8 kW held 12.
149 repeats got `answer_failed` because their answer had died with its gate. A first run failed, because the test could not read the message of 160 errors. All were 502s for repeats that came a minute late.

## What is left

A first client that is away for over 2 s can find a second one streaming. A further fault can then fail one of them (K4).
A router of 0.5.0 that runs on beyond a split, with most of the gates, cannot be told to stop answering keys. The table opens 2 minutes after the last one was heard.

## The rules in detail, as of 0.6.0

### The key table

The controllers keep one record for each caller's key, in a Raft group apart from their commands. The record holds a hash of the body and says where the run is. It holds no text.

1. Before a run starts, the router **claims** the key. If the key has a run already, the router joins that one.
2. To replace a run that has failed, the router **moves** the record. Only one such move succeeds.
3. Before it sends an answer's end, the router **finishes** the record. That succeeds only for the record's run, which then cannot be replaced.

So all clients that get a whole answer get the same one, whichever routers and gates fail, come or go. The one exception is safe: a [later try](../docs/clients.md#resuming-in-your-own-client) may replace an answer that only its own call finished.
A key is free again 2 minutes after a client first gets its end, or 3 minutes after an unfinished run was last read.

| If the table | A new key | A running answer |
|---|---|---|
| Has no quorum, or the router cannot reach it | Gets a 503 before any work, within its first token's target | Streams on. To move, resume or end, it waits for 20 s, or 1 s if its client has shown that it repeats requests. It then gets `answer_interrupted` |
| [May lack data](../docs/recovery.md#the-key-table), as when the whole site has just started or is being [upgraded](../CHANGELOG.md) from 0.5.0 | Gets a 503 for 2 minutes, until any answer that the table lacks has lapsed | The same |
| Is full, or the API key has used its share | Gets a 503 | Is not affected |

`ebbgate status` warns while routers refuse keys. [Controller failures](../docs/recovery.md#the-key-table) has the table's limits, and what each loss costs.

### Several clients of one key

One client streams the answer. Any other waits, even on a full site, and gets the answer when it is whole. A client with `Last-Event-ID`, or a later `Ebbgate-Try` of the same call, never waits.

A waiting client takes over once the run has had no reader for 2 s. A plain retry, where neither try is named, does so after 0.1 s.
If the run is lost, the first client has 10 s to move it, before a waiting one starts afresh. An `Ebbgate-Repeat` where neither try is named may be that client itself, and waits only 1 s.
A first client that comes back after that gets `answer_failed` if the answer has gone on from other text than it has.

### Repeats of a finished answer

| The gate that has the text | A repeat |
|---|---|
| Has stopped on SIGTERM, or was retired | Gets the answer from another gate, to which a router has copied it |
| Cannot be reached | Waits for up to 30 s, or 10 s if the gate refuses connections. It then gets `answer_failed` if the controllers have lost the gate too, and otherwise `answer_interrupted` |
| Has died or restarted | Gets `answer_failed` |

A repeat of a finished answer gets it from its gate, or from the gate that a stopping one passed it to. It waits up to 30 s for a gate that cannot be reached, and gets `answer_failed` if that has died.
