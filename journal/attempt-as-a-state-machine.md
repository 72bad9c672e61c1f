# A request as a state machine

All runs are on simulated accelerators.

## The problem

In 0.7.0, `attempt.Request` had 185 fields, 41 of them flags, which 256 methods in 28 files all shared. Its 13 states said only which I/O came next. The real state was that, times a `goal` of 8 values, times the flags.
A shell had 42 methods to call at the right moments, and a list of duties in the package's comment. Three shells each carried those duties out.

The next changes would replace the way of finding room, and add tracing. Finding room read and wrote the same fields as the code that keeps a key to one answer.

## What was built

`Request.Step(now, event)` returns notices, and then one awaited action. Closing a stream, starting heartbeats, renewing a record and sending a verdict are all actions, so a shell has no other duty. `Router.Hook` sees every step.

The driver composes parts in separate packages. A part sets the awaited action itself if the I/O is its own. Otherwise it returns a small result, such as `NoRoom` or `Confirmed`, and the driver passes that on. No part calls another.

| | Fields | Flags | Methods | Lines |
|---|--:|--:|--:|--:|
| **0.7.0's `Request`** | **185** | **41** | **256, of which 42 exported** | **5,941** |
| The driver, `Request` | 20 | 2 | 77, of which 2 exported | 1,427 |
| `job.Spec`, the request as it came | 36 | 6 | 1 | |
| `job.Job`, the state that all parts share | 17 | 2 | 39 | 576 |
| `keyed.Record`, only for a caller's key | 55 | 10 | 83 | 1,179 |
| `acquire.Search` | 38 | 11 | 37 | 726 |
| `retry.History`, with its `Lessons` | 33 | 6 | 40 | 530 |
| `forward.Sender` | 17 | 0 | 29 | 494 |
| `queue.Ticket`, only for work that can wait | 14 | 0 | 11 | 682 |
| `guest.Guest`, only for a guest | 10 | 0 | 15 | 229 |
| `deadline.Judge`, `join.Dialer`, `peers.Entry` | 13 | 2 | 8 | 819 |

A part's fields include those of its own nested structs. Lines are its whole package's. With `event`, `action`, `local`, `gap` and the new `wire`, there are 8,246 lines, or 39% more. Much of that is imports, the comments of exported names and the parts' results.
Conditions of four or more terms fell from 58 to 39.

**Most flags did not go.** We had expected them to. Counted alike, with the nested structs that the figure of 41 leaves out, there were 49 and there are 39.
Those that were one state in disguise became phases: `finishing` and `finished`; `ousts`, `presumes` and `contested`; `wasAway` and `settled`; `queued` and `lacksSpace`; `rejoins`.
The rest are independent facts, and each changes some decision, so only a change of behaviour can remove them. The gain is that no code sees more than 11 flags of its own.

`goal` was four things at once. It is now `job.Purpose` (why a run is needed), `keyed.Errand` (why the table is asked), and two of the driver's phases.

## The proof

We first put `Step` over 0.7.0's decisions as a thin layer, moved the three shells onto it, and recorded traces through its hook (49c5a36c). The parts were then written beneath those traces (efcfbce8).
So the traces check the decisions, and the golden runs and the routers' tests check the layer and the shells.

The seeded worlds that existed have one key, and no queue, guest or prefill worker. We added **chaos**: one router whose requests of every kind get any reply that the protocol allows, with the odds of each trouble drawn from the seed.
Its traces also have each call on the placer, each report, and the router's next random number at the end. Chaos and the storms together ran 97% of the statements.

| Compared before and after | Size | Differences |
|---|---|---|
| Chaos, pinned in `testdata` | 4,000 seeds | None, after the fix below |
| Storms of faults on one key, pinned | 2,000 seeds | None |
| Chaos on seeds that were never used while writing | 30,000 seeds, 12.6 million steps | 6, on all of which the old code panics |
| Every other test of the package, but one that walks a map | 43,175 routers, 2.5 million steps | None |
| Golden runs | 34 | None |
| Other scenarios at a fiftieth of their size, those of faults with 4 more random ones | 26; three long fleets were stopped unfinished | None |

The first run of the rewrite differed on 1 seed of 500. A claim skips its look-up if it comes straight from a reply of the table, and the old code knew that by a stale `State`.
To see whether the pins can fail, we swapped `&&` and `||` at 40 of 430 places, drawn at random. The 500 seeds of the quick test caught all 40, in 3 s each.

The panic needs a worker's failure after its answer has waited for a key table that was out. The new code has no such path.

Three things differ on purpose, and the thin layer already did them. Each closes a stream sooner:

- A gate's reservation is closed when the request claims a run at a peer. It used to stay open until that peer's verdict.
- A peer's stream is closed when its verdict names the wrong model, even if the same step asks another peer.
- A relay's streams belong to that relay alone.

## Cost

A plain request's steps make one allocation, for the model that its proposal names. A test holds that. They take 2 µs, and 43 ns for each piece.

`bench/relay`, with 6 machines and 300 requests a second on three cores of a busy host, gave these µs of router CPU for each request, in three alternating rounds:

| | Before | After |
|---|---|---|
| `short` | 970, 1,044, 1,017 | 975, 1,040, 1,052 |
| `keyed`, 20 tokens | 1,914, 1,887, 1,874 | 1,758, 1,988, 1,805 |

The means differ by +1.2% and −2.2%, which is less than the rounds do.

## Options that we did not take

These were weighed on paper, and none was built.

- **One struct for all events,** as etcd's raft has. It cannot allocate, but it does not say which fields go together. Typed events stay on the stack as long as the hook gets only a copy (`event.Copy`).
- **Parts that call the driver through interfaces.** That keeps the old cycle of calls, and only hides it.
- **Rewriting first, with the old methods as an adapter for the tests.** The shells would then have moved last, with nothing to check them against. The tests' own shell has those methods now, and product code has none.

## Typed reasons

An error now has `ebbgate_reason`, and `failover` takes that type (78de7d14). We first meant to let a new client treat a router of 0.7.0 as one that gives no reason. That is unsafe.
A client that does not recognise a silent key table sends no `Ebbgate-No-Table-Ms`, so a key whose answer has lapsed meanwhile could run again. And the routers that say "stopping" during a roll are the old ones.

The least that works both ways is six frozen beginnings of messages, in `wire/reason.go`. `resume` reads them only if the reason is missing. Routers keep them for clients of 0.7.0, and chaos checks for every end that both readings agree.
They can go when no router or client of 0.7.0 need be met.

## For the next way of finding room

`acquire` owns `Locate`, `Propose`, their streams and their events. The driver gives it `Wants`, and takes back a `Grant` or a reason.
To ask several gates at once, it can return each proposal as a notice, await one action for the round, and name its streams by an id. The driver then only routes the new events.
To send the body with the first message, the driver must change too, since a caller's key needs its claim first. `sendTo` already does that for peers: it draws the run's id, claims it, and then sends.

## Seen, and left as it was

- A request that could wait, started, and is then refused because its engines started nothing, stays counted as running in its queue. Lower priorities may then be held back for up to 30 s. This was read, and not reproduced.
- `Need.Overloaded` is that of the last instance proposed to, even for a run that was joined or forwarded.
- On one seed of the 30,000, old and new both refuse a request after work. Its gate said of one run first that it had not started, and then that it had.
