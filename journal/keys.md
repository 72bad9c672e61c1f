# Running a keyed request once

**Superseded** by [keys-on-a-table](keys-on-a-table.md). This is the design up to 0.4.0. [Sealing](sealing-answers.md) came between. Only its way of counting a key's cap is still used.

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
| **Three, claimed at once** | At first two votes sufficed, so one slow home cost nothing; [that was wrong](#two-polls-must-meet). Three claimers can split the vote, so the best-ranked home picks a leader, which revokes its rivals' holds |

Only the last was built. `TestConcurrentDuplicatesRunOnce` sends 8 copies of each of 25 keys through 4 routers, on 1, 2 and 5 machines, and
counts engine runs. A key costs the router about a quarter more CPU a token ([figures](../docs/performance.md#relay-cost)).

This is not consensus: a request that reaches no home is still served. Even then no client gets two answers spliced, since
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

The waiting repeat asks the homes again ten times a second, because the first reader may have moved the answer. The 30 s count from when the router first
found the gate down, so a machine that has been off for a minute delays nobody. Only the last was built.

## When every home has forgotten

A run outlives its homes if all three restart, and claims were renewed only once a minute. Gates now index their runs by key, and a router that has no sure home asks them.

Asking all gates for each such request does not scale. Every home is unsure for 3 minutes after a site starts, so at Larkspur that is up to 2.5 million
messages a second. Asking only gates older than the homes still leaves about a quarter of them during a quick rolling restart. Both figures are arithmetic.
So each reply lists all of that gate's keys, at four bytes each. A list made after the homes started covers every claim that they missed, and
the router asks that gate again only about a key on it. In `TestOneCensusServesEveryLaterKey` the first request asks 50 gates, and the next none.

The census ignores holds. If it did not, two copies of a new request would each find the other's, and both give way.
What is left: a gate that is silent during the census, when all three homes have forgotten too, cannot be told from one that has nothing.

## Two polls must meet

A [check from outside](promise-check.md#after-the-last-fix) found 3 of 669 pairs with two answers. For one we guessed that its three homes had been paused, and proposed that a woken gate
should doubt its memory. Hashing the key showed otherwise: only two were paused. The first request committed on the third's vote alone, and the second's poll closed when the two woken ones agreed that the key was new.
A write to one and a read of two need not share a gate. Doubt after a pause would have hidden that for pauses, and left it for partitions.

The invariant is now: **clients that send one key all get the same text, as long as one of its homes stays up and in reach of every router, or else its run's gate does.** It ends when a finished answer's gate dies or has been silent for 30 s.

| When homes do not answer | |
|---|---|
| Wait for two of three | Safe, and 2.8% of keys stall while a tenth of the site is down |
| Five homes, of which three suffice | Two thirds more messages for every key, and 0.9% still stall |
| A census of all gates | A thousand messages, and two copies that start together do not find each other |
| **Three votes, from the best-ranked gates that answer** | Chosen. A healthy site still asks three. Any three of the best five share a gate, and nobody stalls |

Only the last was built; the shares are arithmetic. A slow home now costs 50 ms until it is found down, and two silent ones cost the same where they had cost 200.

If all three homes are out, the first request is known only to the gates that stood in, and a later one must know to ask them. Three things see to that, and a fourth makes it rare:

- A gate says that it has been paused, and a router remembers which gates were down. If that holds for all three, the poll goes on down the ranking.
- A partition leaves no mark on a gate, and another router may not have seen it. So the router that went without the homes hands them its claim when they answer again.
- If all three have left the roster, their successors are sure and know nothing. That takes a census, as a restart does.
- One rack never has all three.

## Who may move an answer

The other two pairs were the documented case: a twin came while the first was being moved, found the run dead, and started afresh. The same kind has more members. Two readers lose a gate at different tokens,
and the one that is behind moves first. Or one gives up a paused gate, and the other reads on when it wakes.

| Option | |
|---|---|
| A twin waits a few seconds for a dead run to be replaced | A slow client's router may not have noticed by then. It does nothing for two readers |
| Give a twin nothing until the answer is whole | Simple, but a retry after a timeout would stop streaming |
| Keep each claim's stream open, as a key's cap does | No more messages, but nearly every link becomes busy and pulses, and a paused router's streams are closed after 2 s |
| **Homes list the readers** | Chosen. Every request already asks them before it reads. Only a farewell is new |

A home refuses a new run while another reader has not left the old one, or has more text. A key that only one client has sent skips all this: its other readers are that client's own dead tries, and waiting for them would break the 3 s.

At first a shared key waited 10 s whenever a reader's router died with the gate, though that client was back at once. Nothing says which dead try a returning request replaces, so they are counted: each that comes back with text excuses one silent reader.
One that comes back with no text excuses none, and still waits.

A client that joined a moved answer got the earlier reasoning under both of its usual field names, since the new run had not seen which the engine used. One that reads both saw it twice.
We first took that for the checker's fault. An event's id now says which name the reasoning came under.

## What each part gains

`TestAKeyHasOneAnswer` drives the real requests and homes through seeded pauses, deaths, restarts and partitions, with two to four clients of different speeds. It aims the faults at the homes and the run.
Each row takes one part out, and counts the schedules with two answers or an error, of 3,000 of each kind.

| Without | One home is spared | All three are paused or killed |
|---|---|---|
| Nothing | 0 | 0 |
| The list of readers | 391 | 0 |
| Gates that stand in | 0 | 327 |
| Doubt about homes that were away | 0 | 19 |
| The third vote | 5 | 11 |
| A pointer to the run before, for a new one that never starts | 2 | 0 |
| Handing claims over | 0 | 0 |

With everything in, 20,000 of each kind pass (`-schedules 20000`). In 400 a served answer died with its gate, and those are not judged.
Handing over matters only when all three homes are partitioned, which the test leaves out. With that fault allowed, it took the second answers from 3 to 0 in 12,000 single faults, leaving out routers that could reach nothing that knew the key.

The test found what reasoning had not:

- Readers deadlocked. One had left a later run than the others knew of and waited for them, while they waited for its longer text. A reader that only waits now says that it has left every run.
- A gate that stood in kept no readers until it had a pointer.
- A census was skipped after any recovery, even from a hold that had only been revoked.
- Hurrying every wait to 50 ms in an outage gave up on the last living home.

On real processes, with four fifths of requests sent twice and the outside check's faults, 4 of 7,176 pairs differed before and none of 8,769 after. That is one run each, on a busy host.

## What cannot be had

A router that reaches none of a key's homes, nor its run, sees what it would for a new request. Refusing would be safe, but it would refuse one new key in 125 while a fifth of the site is cut off, and nearly all on an island.
We serve them. So in two real partitions with routers on both sides, all 117 pairs that were sent to opposite sides got two answers. Nor does a finished answer outlive its gate. An error would then be the only way to avoid a second one, and it would fail retries that 0.3.0 serves.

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
