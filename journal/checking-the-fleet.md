# Checking the fleet from outside

The fleet had been judged mostly in virtual time, and only by the project's own scorer. This check used real processes, and a recorder and checker that were written from the docs and share no code with the product.
All power is from simulated accelerators.

## The method

Each record runs `ebbgate up --sites 3 --areas south,south,east --round-trip-ms 50` in a network namespace of its own, for 60 to 160 s, on 2 to 6 cores.
Sites have 16 large instances and take 30 to 42 requests a second in all, or have 4 and take up to 96 for the overloads. The south is called for 60 to 100% of its offer.

- nftables drops packets for partitions and losses. A loss of power also drops those of the site's clients, so they hear no reset.
- A proxy before each router's peer port ends TLS, adds the delay, and searches what passes. So does one before each fallback of `connect`. Every prompt names its residency and its home.
  One that is long enough to be compressed names them in its `X-Request-Id` too. That shows a prompt that arrives only to be refused, which no engine's log would.
- Clients use chat, Messages and Responses, streamed or not, with and without tools. Keys may run at their site, in their area or anywhere, and a tenth may wait 25 s.
  Half of the calls have their caller's own key: they hang up and resume, come in pairs, and repeat up to 40 s later. All answers are `sim_sampled`, so a second one differs.

The faults were a loss of power at the receiver and at the site that took the call; a called site cut off across the call's start and its end; the receiver cut off for 0.5 to 12 s; a leader killed at the call;
the receiver called too; 150 and 400 ms more each way; 3% and 5% loss; routers killed, paused and stopped at both ends; a receiver's gate killed; ceilings on feeds; and surges to 8.5 times the traffic.
A missing token, a second answer, a late token and a misplaced run were planted in one record, and the checker found each.

## What held

There were 18 records, with 86,661 calls. 16,566 ran at another site, 8,155 of them with a caller's key, and 269 of those changed site between runs.

| Promise | The records |
|---|---|
| Every token once and in order, from the right model | No breach |
| One answer for each key | No breach |
| No engine starts a refused request, and none runs twice without a fault | No breach |
| Nothing runs where its key forbids | No breach, and no prompt reached such a site. Headers did: see below |
| Private keys that may leave outlive their site | All were whole. One first token took 7.1 s: see below |
| No gap over 3 s after a fault | At most 2.2 s, except for clients that stayed on a paused router. Contexts were at most 7,500 tokens, so this says nothing of F1 and F2 |
| Others are on time | Three were late, in an overload on 4 cores. One seems to have become its key's second client. Two had overflowed after 0.7 s, and were 0.02 and 0.14 s late. That was not traced, and seven overloads on 6 cores had none |
| A wait ends within `may_wait_s` | No breach |
| A shortfall is reported in 10 s, and the cut comes back | `short` within 2 s of the receiver's loss. The cut was back 6 s after the link. Steady status was within about 1 kW of the truth, on cuts of 15 to 18. These were read from tables with a row every 4 s |
| The area's report claims no more than is true | 0.80, 0.41, 0.79, 0.88 and 0.63 kWh claimed, for 0.82, 0.43, 0.82, 0.91 and 0.65 |
| A feed's ceiling holds from 10 s | Both did, one of them at the receiver |

## What was fixed

**A forbidden fallback got the caller's headers.** `connect` asked it for a key's terms with a copy of them all: the request's id, trace baggage and the private key. It now sends only the API key.
The check saw this by luck, through the mark that was meant for compressed prompts.

**A peer whose class differed was counted in the offer.** Its leader granted room by pool and model, and its routers then declined by class. An ask now lists its classes, each with its share of the work.
Refusing the pool for any difference would let one request of a rare class end a lease in mid-cut. So any difference is a warning, and the grant goes at 5% of the work. Adapters are not compared.

**A request that was still connecting stayed with a dead site.** `resume` keeps a try when no router takes new connections, since a stopping balancer looks like that. A killed process refuses connections at once, so drills never met it.
Now hosts that do not even refuse, while another site answers, are left. In one record each, the slowest first token went from 7.1 to 0.6 s, and the longest wait for an error from 25 to 6.4 s.

**Handshakes piled up behind a partition.** A drill had 7 late first tokens as a link healed, and the new padding was the suspect. But its record shows all three sites slowing from the instant of the heal, before any padding could start, and for under a second.
Its `resources.csv` had the likelier cause: 10 s into the partition, one site's controllers held 408 files in place of 121. net/http goes on dialling after a call gives up, and each ask dials three controllers.
A test's 40 calls left 39 connections waiting, and now leave 8. That drill was not run again. Dropped packets never made anyone late at a heal, before or after, probably since TCP's retries spread the handshakes out.

**Python on HTTP/2 lost a 401 or 413.** With a body of 3 MB or more, openai 2.29.0 on httpx raised a connection error, and its next call hung. The standard server resets a stream whose body is still coming, and httpcore sends everything before it looks.
The handler now drains such a body. It does so only for Python, since Go's client stops sending at a refusal and would wait for the drain to give up.
Open streams did finish through a SIGTERM, also with a slow reader and beside new requests. Only the refusal that carries the GOAWAY seems to arrive as a protocol error.

## What is left

**A surge overruns a lease (X6201).** A receiver took up to 59 guests a second, then none for 4 to 5 s, up to three times in half a minute, while the sender refused requests.
The first guess was that a guest which found no room marked the pool as overloaded, which shuts all guests out for 5 s. Exempting guests gained nothing, so it was dropped.
In three alternating pairs the sender refused 135, 14 and 52 before, and 149, 74 and 46 after. The receiver's own requests find no room at the same moment.
The cause is that routers get a lease as a share of a 10 s mean. One second into an eightfold surge, that is 4.6 times what was granted. Routers need a lease as a rate.

Three smaller things have no row:

- Where the processes stalled for 0.07 to 0.16 s at times, routers took a sound link for a lossy one, once for 33 s. Status then says that they "cannot reach" the peer.
- An area's `shortfall_kw` adds up its parts'. So it can show one while the area delivers more than was asked.
- A site that restarts shows its old `guests_per_s` for some seconds.

X6201 was closed later: see [enforcing a lease](enforcing-a-lease.md).

# The second check

This followed enforced leases, the trim, the changes to small pools and the new data path. The recorder gained conversations of up to 26,000 tokens on engines with prefix caches,
prompts of up to 400 KB, a receiver's `limit_kw` and a limit on bandwidth. The checker now also compares each unsampled answer's tag with its prompt's hash, and the engine's count of each prompt with the client's.

There were ten records with 40,159 calls, of which 5,191 ran at a peer. None had wrong text, another prompt's answer, a second answer, a misplaced run, a refused request that started, or a late token away from a fault.
One gap was over 3 s: 3.11 s, for 25,000 tokens whose site had lost power (F2). Grants, power and status were read from tables with a row every 4 s.

| Case | The records |
|---|---|
| A sixfold surge at both senders | Guests stayed within the sum of the grants, at 6 to 9 a second of 8 to 11, and the receiver refused none of its own. The senders refused 12 and 6. In two faster surges, the first 4 s were up to 30% over, which the lease's burst allows |
| A receiver's `limit_kw` | Its highest 10 s means were 50.5 kW of 52, 47.8 of 50 and 53.7 of 56 |
| A leader killed at the call | Acknowledged within 0.5 s |
| A site cut off across the start, and one across the end | The first had its part within 4 s of the heal. The second released on time |
| The receiver called too | Guests stopped within 2 s, status said `short`, and the cut was back within 5 s of the receiver's release |

## Padding got sound links suspended

After one partition, a link stayed out of use for 14 s or more, where its trial takes 3. Two changes had met. A new link is padded, doubling until that took 3.5 round trips. And on trial, one ping that is 0.12 s slow suspends a link.
A site's links share one path, so their pings wait behind each other's padding. That showed only once status told a suspended link from a dead one, which it now does.

| On a sound path of 100 Mbit/s, padding doubles while it | Seconds out of use after each outage | 400 KB beyond the round trip on a fast path, BBR and Reno |
|---|---|---|
| Takes under 3.5 round trips | Over 18 and over 12, until the next outage or the record's end. Also 8 or more at the start | 5.4 and 7.2 ms |
| Queues for under 24 ms | 4, over 18, 3, 4 | Not run |
| **Queues for under 12 ms** | 4, 4, 11 | 9.3 and 8.5 ms |

A size can be slow only because TCP's window is still small, so each gets four tries. The last column is from one run of nine prompts each.
The two long times after the change came while a compiler shared the cores, and were not traced. So padding may still cause some.

## What is left

**An offer that rests on a receiver near its limit was not firm.** With conversations, and a limit 6 kW over the receiver's draw, a call for the whole 30.1 kW gave 22.4 at 10 s. Status said so.
Contexts arrived uncached, beside one prompt of 33,000 tokens. The receiver reached its limit, and had taken its grant back by 7 s. Many turns that stayed at home missed their caches too. With no limit and no such prompts, a whole offer was firm. Each is one record.

**A surge still downgrades a few of a small receiver's own requests:** 4 of 43 flexible ones, and 4 of 56, on four large instances.

**One router's stalls suspend its whole site.** Pings of all links to a peer are judged together. Two pauses of 0.25 s at one router cost both senders that peer: one for about 8 s, and one, which had been suspended before, for over 30.
Stalls of the recorder's own proxy did the same in three records. A step of 120 ms each way still suspended one sender of two.

**One large prompt moves a small site's plan for a minute.** After one of 61,000 tokens, a site 4 kW under its limit planned to downgrade over 90% of its flexible work, and took 50 s to stop.

## The data path

Reading found no shared buffer and no skipped check: a receiver parses a guest's body itself, and ignores the peer's summary of it.
7,000 random bodies gave the same errors, digests, sizes and engine bodies, first and moved, before and after the change. The race detector found only a test's own unlocked read.

The four problems that this check left are taken up in [pricing a grant](pricing-a-grant.md).

## The figures of 0.6.0

[The manual](../docs/results.md#a-fleet) has seeds 61 to 65, which played no part in any choice. They ran on `f9edc2c0`. The only later change to the product is in the baselines of a site's first minute.
Seeds 51 to 55 ran on `afb32cb3`, before the last fixes. The method is the same, with `--skip-backlog`.

| Sites | Seeds | On offer | Enough for | Late | Highest, of a limit | Worst receiver's cache hits, points |
|---|---|---|---|---|---|---|
| Ready | 51 to 55 | 5,785 | 6,200 / 7,350 / 8,365 | 0 | 99.8% | -2.5 |
| Saving | 51 to 55 | 1,590 | 2,380 / 3,515 / 4,545 | 0 | 87.8% | -3.9 |
| Resold | 51 to 55 | 4,755 | 3,980 / 5,835 / 8,205 | 1 | 99.5% | -2.2 |
| Resold, at full size | 51 | 5,432 | 3,994 / 5,809 / 8,207 | 0 | 99.1% | 0.0 |

All 30 runs at a fifth met every step. Three broke a promise, each for one request.

- **Resold 51** had an answer 0.02 s late, beside a prompt that passed its bound. [That cause is fixed](unforeseen-work.md#density-belongs-to-the-key).
- **Saving 62** had a prompt start twice, 0.5 s apart, and its client got one whole answer. A rerun with a print showed `cache_missed`, the gate's defence against a lost cache (B4). An earlier saving run's untraced move was probably the same.
- **Saving 65** had a long answer pause for 3.07 s. The rerun's only two evictions up to then were of answers of 4,671 and 8,576 tokens, 22 and 24 s after the call. So this is very probably T6.

Three of the 30 had a receiver whose hits fell by 4 points or more. Over all receivers they fell by at most 2.6.
