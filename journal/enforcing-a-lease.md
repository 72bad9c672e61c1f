# Enforcing a lease

Figures are from virtual time on simulated accelerators, but for the last section.

## The problem

Routers got a lease as a share of the last 10 s of traffic, and moved answers could pass it freely. Nothing showed that "no room is counted twice".

We guessed that the overrun was the whole harm. A table of guests by the second showed otherwise. Under a grant of 120 a second, a receiver took 240 in one second, and then none for five.
Over the whole surge it took *less* than it had granted. The burst filled its pool, a search failed, and that shut out all guests for 5 s.

## Who keeps count

| Option | Why, or why not |
|---|---|
| A token bucket at each router | One of 40 routers has less of a lease than one agent's prompt costs. Not built |
| A count of running answers | What hurts a receiver is prompts that arrive together. An earlier count of this kind is deleted |
| **A leaky bucket at the leader, at both ends** | Chosen. Routers report what they charge, and each plan gives them an allowance for one period |

The unit is expected engine time. The sender states a request's load, and each end weighs it by its own engines. The receiver's own estimate would overcharge keys that it has yet to learn.
An allowance renews while no plan comes, so an election sends no work home. The other end still counts meanwhile.

## What each part gains

Two sites, with the called one at eight times its traffic, six seeds. Every row but the first has the bucket. Rows with a gate's rule also no longer let a guest's own failed search shut guests out.

| Design | Receiver's own requests downgraded | Guests late | Refused at the sender |
|---|---|---|---|
| Before | 27 | 0 | 80,600 |
| Burst of 2 s, with no rule at the gate | 121 | 35 | 77,300 |
| Beyond its lanes a guest gets only a roomy instance; burst of 4 s | 65 | 8 | 78,500 |
| The same, 2 s | 57 | 5 | 73,500 |
| The same, 1 s | 22 | 3 | 69,400 |

So **a rate alone made things worse.** A grant fills 90% of a pool, and any burst on top of it fills the rest. The gate has to keep the last room. At four times the traffic, on eight seeds:

| Design | Downgraded | Refused at the sender |
|---|---|---|
| Before | 9 | 2,670 |
| Burst of 2 s, the rule above, and guests shut out for 1 s in place of 5 | 5 | 274 |
| And no guest on an instance over 70% of any limit. Not chosen, since packed instances always are | 0 | 273 |
| **Chosen:** no guest on an instance that is busy with prompts | 0 | 332 |

Keeping a fixed tenth of the instances from guests left 5 downgraded on four seeds, and a fifth left 1. Neither was committed. The chosen design was not run again at eight times.

In a steady hold at a scale of 0.04, a bucket of 2 s turned 2 to 7% of the requests that left from a peer. One row's worst cache hits went from -0.7 to -2.4 points, so long conversations may run 6 s ahead.

The goal's rows, at a twentieth of the size on one seed, were then enough for these kW:

| | Asked | Enough for |
|---|---|---|
| Ready | 279 / 345 / 412 | 312 / 359 / 417 |
| No readiness | 105 / 165 / 225 | 131 / 188 / 229, and 130 / 187 / 230 before |
| Resold | 180 / 232 / 405 | 211 / 303 / 411, with two late in the first seconds, behind a dense prompt |

## Moved answers

They have a bucket of their own, of 20 s of the rate. Charging them to the one for new work would send new requests home just as home is busiest, which [failed before](taking-work-back.md#moved-answers-and-leases).

**This bound has a price.** A site that is not called may hold a very small lease, while another's need has the room. If a lost neighbour's clients then come to it, it can pass few of them on.
On two of 30 schedules with agents, 319 answers were late, where 111 were with no bound. In one of them the old code had run 489 requests beyond a grant of 1.2 a second, and refused the receiver's own.
The reserve is [now sized by the granter's room](a-reserve-for-moved-answers.md).

## The scorer

`over_lease` sets engines' logs against the grants in status, and `displaced_by_guests` asks whether a refused request would have had room without them.
The first is coarse, since true sizes differ from expected ones: it did not catch the old code's bursts of one second. The second did.

## Real processes

The [outside check](checking-the-fleet.md) was repeated with its two fault plans, and with a surge to 8.5 times the traffic at a called site: 14,690 calls, of which 3,486 ran at a peer.
It found no breach beyond what it counts apart, and the longest other gap was 2.1 s. In the surge guests rose smoothly to 35 a second, and only one request was refused, whose wait ran out.
That surge was not run on the old code.
