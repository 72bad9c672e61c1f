# Running a keyed request once

## The problem

Routers keep nothing, yet a repeat sent to any of them must find the first run, and two copies sent at once must not both start. The
controllers are off the request path, and must stay off it: serving goes on without them.

## The design

Before a commit, the router leaves a pointer to its hold at the gates that the key hashes to. The pointer names a hold, not a router,
so whoever finds it can ask that gate what became of it, and the gate's answer is final: it revokes a hold or commits it, never both.

| Homes | Why not |
|---|---|
| One | A twentieth of the machines dying would lose a twentieth of the keys |
| Two, claimed in turn | Two round trips, and a paused first home costs each of its keys a timeout, out of a 0.5 s target |
| **Three, claimed at once, two suffice** | One slow home costs nothing. Three claimers can split the vote, so the best-ranked home picks a leader, which revokes its rivals' holds |

Only the last was built. `TestConcurrentDuplicatesRunOnce` sends 8 copies of each of 25 keys through 4 routers, on 1, 2 and 5 machines, and
counts engine runs. A key costs the router about a quarter more CPU a token ([figures](../docs/performance.md#relay-cost)).

This is not consensus, and need not be. When homes are lost the worst case is a second run, and the client is protected by something else:
its event id holds a checksum of its text, and a gate will not attach it to a run that wrote different text.

The lookup comes after the offer, not before, so a new request pays one round trip for its key instead of two. A repeat therefore takes a hold
and drops it. If there is no room, the key is looked up before the refusal.

## What went wrong

- **A refusal after a start.** On a machine starved of CPU, 107 requests ended in 429 although an engine had started them: the first router
  was slow, the client moved on, and the second router refused it. Its lookup waited only 0.2 s, and now waits 2 s. But no router can rule out
  a first try that a slow router has yet to commit, so the client also changed: once in doubt, it does not take a refusal as final.
- **Homes that forget.** We had reasoned that two homes restarting was a double fault. A rolling restart does it routinely: two fresh homes
  outvoted the one that remembered, and 11 of 1,715 keys ran twice. A gate now says that it is unsure for its first 3 minutes, and none did.
- **A hurried attach.** A client that sends `Last-Event-ID` without its text can be served only by the original run. A test on a busy
  machine saw such a repeat fail although that run was there, so those lookups now wait 2 s too.

## A slow gate is not a dead one

In 0.3.0 a gate that was paused for 0.8 s gave a quarter of 40 repeats a second answer. We had reasoned that a second run only wastes work, because
the checksum in an event id protects its client. That holds for a client with text. One with none just gets another answer, and the first may be in someone's hands.

| When the run's gate does not reply | Why |
|---|---|
| Run again after 0.4 s | 0.3.0. It was sized for the 3 s gap, which most repeats do not have |
| Always wait until the answer would have expired, 2 minutes | One answer for certain, but a client whose router and machine both lost power would wait that long |
| Refuse with a retry | SDKs try twice more within seconds, and then fail a request that would have been served |
| **Go by what the client says** | One that sends `Last-Event-ID` or `Ebbgate-Repeat` is the answer's reader and lacks the rest. It moves when any stream would, after 1.1 s. Any other waits for 30 s of silence |

The waiting repeat asks the homes again four times a second, because the first reader may have moved the answer. The 30 s count from when the router first
found the gate down, so a machine that has been off for a minute delays nobody. Only the last was built.

## When every home has forgotten

A run outlives its homes if all three restart, and claims were renewed only once a minute. Gates now index their runs by key, and a router that has no sure home asks them.

Asking all gates for each such request does not scale. Every home is unsure for 3 minutes after a site starts, so at Larkspur that is up to 2.5 million
messages a second. Asking only gates older than the homes still leaves about a quarter of them during a quick rolling restart. Both figures are arithmetic.
So each reply lists all of that gate's keys, at four bytes each. A list made after the homes started covers every claim that they missed, and
the router asks that gate again only about a key on it. In `TestOneCensusServesEveryLaterKey` the first request asks 50 gates, and the next none.

The census ignores holds. If it did not, two copies of a new request would each find the other's, and both give way.
What is left: a gate that is silent during the census, when all three homes have forgotten too, cannot be told from one that has nothing.

## A broken connection

Six resets of a link failed an answer whose gate and engine were fine, since each counted as an instance that the request might have crashed.
The router now asks the gate on a new connection, and counts only one that is then found dead. An offer whose link breaks is made once more for the same reason.
A request that itself broke links would never stop, so 32 breaks within 0.1 s of each other still end it.

## The same trick for a key's cap

A cap counted at each router is 40 times too loose at Larkspur. A place is now an open stream to the gate that the key's name hashes to, so
it is exact across routers, and a dead router's places free themselves. Only capped keys pay the round trip.

One counting gate was not enough. When it died or restarted, its successor counted from zero, so a key got a second cap's worth. A place is now
held at two gates, asked in order of rank so that rivals for the last place cannot split them, and running requests take their places again twice
a second wherever one is missing. `TestAKeysCapOutlivesItsCountingGates` restarts every gate under a running request.
