# Sealing an answer

**Superseded** by [keys-on-a-table](keys-on-a-table.md). Registrars and seals were removed in 0.6.0.

## The problem

In 0.4.0 a router that found no trace of a key ran it. [Stand-ins, doubts and a list of readers](keys.md) made that rare, and each had a case that it missed: a split, a healed link, a changed roster,
a dead gate, a reset connection, a client that looked like another. With its excuses taken out, `TestAKeyHasOneAnswer` found two whole answers in 38 of 1,500 schedules.

All engines here are simulated or mock ones.

## The design

**One rule gives safety.** No client is sent the end of an answer until two of the key's three registrars have sealed that run, and a registrar seals only one. Two runs may exist, and a gate may be wrongly taken for dead.
The worst result is then an explicit error for the clients of the run that loses. Everything else only makes that error rare.

| Part | What it is for |
|---|---|
| Two votes to start or move | So that a key which could not be sealed is refused before any work |
| A census, if two voters have started or taken their seats in the last 2 minutes | They may have missed a seal. Every gate must answer. Routers fetch the lists ahead, so a gate that fails later holds up nothing |
| The roster lists who joined and left | Any router can tell who has been a registrar all along, with no shared clock |
| Gates refuse an older roster than one that they have seen | Or a router that missed a change would have a quorum of its own |
| A stopping gate passes on answers and memos, through a router | Gates have no links to each other, and no disk |
| A router reminds a restarted or succeeding registrar of the seals that it has won | Gates that crash or are replaced would otherwise wear a seal away |
| Readers repeat their claim each second | A live reader holds a move back, and a dead one only for 1.7 s. This also keeps the key alive |
| `Ebbgate-Try` | A later try need not wait for its own earlier one, and may replace a seal that only that one had |
| Private keys | One client cannot get two whole answers, so its key needs none of this |

Deleted: stand-ins, owed claims, the marks for paused gates, a router's own list of departures, and the guesses of which readers are one client.

## Options

Only the chosen ones were built. The other figures are arithmetic.

| How a move is made safe | |
|---|---|
| Wait for every reader to say that it has left | Safe with no seal, but a frozen router blocks the others for ever, and a plain retry after its router and gate died could never be served |
| Seal only answers that have had two readers | Saves a round trip, and lets a lone reader finish with two registrars down. But then a missing seal proves nothing, and the retry above is again refused |
| **Seal every answer** | One more round trip at the end |

| How a restarted or new registrar is trusted | |
|---|---|
| After 2 minutes | A site would refuse all keys for that long after it starts |
| Doubt everywhere after any change of the roster | A large site always has a change, and always a gate down |
| **Doubt for each key, lifted by a census** | Lists cost four bytes a key |

| What a stopping gate does with its answers | |
|---|---|
| Stays until they expire | Two minutes more for each step of a rolling restart |
| Writes them to disk | Users' text on disk, and enrolled gates have none |
| **Passes them on** | Up to 15 s, if it has very many |

The gate that runs an answer does not renew its key, as first planned. It has no roster, and an answer with no reader stops in 3 s, so the readers' claims and the seal cover its whole life.
In a site of two gates, a majority is both. The key's first registrar decides alone there, so one gate's loss stops half of the keys and not all.

## Wrong guesses

The model test found each of these. It now plays pauses, kills, stops, retirements, new gates, splits, rejected links and late rosters, on 2 to 20 gates.

- **A seal that a quorum has needs no census.** It may have been written by a reader that then found an earlier seal in its census, and lost. A winner now upholds its seal, and only that skips the census.
- **A gate that has left need not answer.** One that was retired while cut off had passed nothing on. That was at least three of seven failures in 90,000 schedules. A retired gate must now answer, for 2 minutes.
- **An heir keeps the seal that it has.** With two gates, the second can hold a loser's seal when the first hands it the winner's. An upheld seal now replaces another, and two that are not cancel out.
- **A reader that knows of no run is not waiting.** It held back the reader with more text, and waited for it.

On real sockets, a gate that died just after a site started blocked every key, because a slow vote made a registrar look younger than the lists. Routers now keep the earliest date for each start.

The record of clients then found 1 second answer in 5,233 pairs. The key was sealed while one gate was down, and two more were killed within 6 s. We had thought that losing every copy would take
a crash of the whole site. The routers' reminders came from that.

With them, two more records of 5 minutes had none in 21,750 pairs that both completed, under 133 kills, pauses, splits, resets and restarts, two at a time, on 8 gates.
Of their 49,804 clients, 553 were refused or interrupted for want of registrars, 311 were told that their answer was lost, and 46 that they could not join the one that was sealed.

Before the reminders, 30,000 schedules of each of three kinds had no second answer (`go test ./internal/core/attempt -run 'OneAnswer$' -schedules 30000`). Some client got an error in 4.8% of those with any faults,
4.5% of those that strike all registrars, and 0.4% of rolling restarts, which there cut running answers short.

## What it costs

New keys that callers choose, refused with a 503. Private keys and requests with no key are never refused for this.

| Site | Refused | Method |
|---|---|---|
| One rack of ten cut off | 0 | `TestTheShareOfNewKeysThatIsRefusedWhileGatesAreCutOff`: 200 gates, 3,000 keys |
| Two racks of ten | 7.4% | The same |
| A tenth of the gates, in all racks | 2.3% | The same; 2.8% by arithmetic |
| A fifth | 10.4% | The same |
| The first 5 s after a site is ready | 0 of 772 | Real processes, 2 and 6 gates, four clients in a loop |
| Rolling restart of 6 gates | 0 of 951; enrolled, 0 of 2,016 | The same |
| Rolling restart of 2 gates | 5 of 224 | The same |

Real processes at `6e004eb`, with 20 new keys a second, refused none of 8,459 on a healthy site, of 1,557 in a new site's first 20 s, or of 2,050 in a rolling restart of every node.
With 2 and 4 of 20 gates cut off they refused 1.7% and 6.4%, and with 1 and 2 of 10, none and 5.5%. With one and two racks of ten, it was none and 4.9%.

The same shares of running answers cannot move or end while their registrars are away, and so pass the 3 s gap. Such a key also costs a round trip at its answer's end, and three small messages a second while it streams.
A client that does not name its tries waits up to 1.7 s longer when its router and its gate fail together.

## What was left

Sites of two gates, restarts beside a dead gate, a crash of every node and very long splits. [Arbiters and diaries](arbiters-and-diaries.md) takes those up.
