# Mending rest

What was done about [the check's findings](checking-rest.md), and about two faults that only a full-size run showed. Figures are from simulated accelerators in virtual time.

## Private keys' answers

A private key's repeat finds its answer by a handle, which names the gate. So passing the answer on was not enough.

| Option | For | Against |
|---|---|---|
| Wait for such answers to lapse | No change to routers | 145 s more before every shutdown. The fall would come at about 4.5 minutes with none of its cooling, and a reader prolongs the wait |
| Wait only for those that were not read to their end | Nearly free | A gate cannot know. The check's clients had the whole answer in their sockets' buffers, and read half |
| Record each in the key table | One way to find answers | Private keys exist to need no controller |
| **Pass them to the key's backup gates, which a router asks first if the handle's gate rests** | No wait and no record. It holds when the heir rests too, and for a peer's guests | A stale handle costs up to 64 asks |

The first three were weighed on paper. A gate that merely stops still drops these answers: routers cannot tell it from one that died, and a search would delay every recovery.
An answer that was stopped unread is not passed on, as for callers' keys. A router whose plan is too old to show the rest does not search.

## Feeds

A wake that can wait now needs room on each of its feeds. There are two kinds of room, and either alone fails.

| Room by | Fails because |
|---|---|
| Present power | The planner fills a feed up to its ceiling with work, so the machine would stay off for ever |
| Idle power | A boot is a step, and work takes seconds to leave |

So idle room decides whether a machine may wake, the planner then leaves that much of the ceiling free, and present room decides when. On 20 machines, with ceilings of 28 and 44 kW on the two halves:

| | Highest 10 s mean, kW |
|---|---|
| Before | 38.5 and 45.1 |
| Both kinds of room, in one step | 29.8 and 44.5. A machine that had just returned was open and idle, and took work as the next began to boot |
| The way is kept clear for 5 s first | Both held |

A wake for the reserve takes first the machines whose feeds have room, and then any, since a refusal is worse than a passed ceiling.

## The time to wake, and cordons

A command gives the rests its end only if it has no room for all the machines that are out. My first idea was to compare its level with the site's power plus their saving. But a site steers to any command that binds, so every such command would seem to need rests.

A cordoned machine counts no instances, so no pool ever lacked it. It now wakes with the others. To leave it off would suit someone who is mending it, but the hook wakes it anyway when controllers fail, so nobody could rely on that.

## A cut that was too deep

Rests were sized to meet a cut within 150 s, with no credit for cooling. None woke until a quarter of their saving was spare, which never happened. Larkspur with `save`, at a twentieth of the size, held **116%** of a cut of 2,300 kW.

- A cut's rests are now sized for 240 s ahead. A ceiling's are still for 150 s, since too deep does it no harm.
- Room to wake is followed at once as it falls, and over 180 s as it rises. That measures the noise which the quarter only assumed.

The same run now holds 101% from its third minute, and so does one of four hours. The two were not measured apart.
The cost is in power cycles: in a fleet, 15 to 23% of the machines that rest are woken again within seven minutes, and 2% of wakes fail. The forecast at the decision is too cautious, and I did not find where.

## At full size, nothing rested

Every earlier run was at a tenth of the size or less. At full size the site stayed 1,800 kW short, with no machine closing, and so it did at half.
The leader counted itself informed once its rates covered 10 s of traffic. But rates are averaged over 4,000 requests, which is 3 s at Larkspur, and over 3 s again after any rise. So small sites also ignored their need just as it rose.

The same run showed 221 machines closing for one second, beside the 518 that were needed. The saving of machines that had just been recorded was asked for again.
I thought that this also explained why 586 rested in the end. It did not: 586 still do.

## A dip as rests began, beside a shared tier

With agents, the cut fell by up to a third just as rests began, and status had promised it whole. On the campus it fell from 14,100 kW to 10,500.
The first guess was the copying of blocks, which the drill's hook ordered for every shutdown. But the dip begins before any order to stop. Two fifths of the machines closed in one second: their answers ran on, while their turns loaded their contexts on other instances.

These are 10 s means at a tenth of a unit, on seed 1, after a cut of 115 kW is deepened to 260:

| | Least in the next 30 s, kW | In the 20 s after that | Nine tenths of 260 after | Long turns' hits |
|---|---|---|---|---|
| No rests | 103 | 108 to 117 | | |
| As it was | 90 | 98 | 97 s | 80.6% |
| No copying | 90 | 103 to 109 | 97 s | 81.7% |
| **That, and 0.4% of the machines close in a second** | 105 | 108 to 112 | 154 s | |

Copying gained nothing, here or [before](resting-machines.md#a-wrong-guess-about-agents), and no real controller could ask for it, so it is gone. The pace is the slowest that still rests half of a site by five minutes, and no other was tried.
At three tenths of a unit the cut no longer dips, status is honest, and 780 kW is whole 240 s after the call. Status still does not forecast what closing costs. The campus has not been run again.
