# One call for an area

## The problem

A grid operator calls an area, and not a site. Until now a person had to divide that call and send each site its part, and the simulated
operator did the same, by the sites' sizes. That has three faults. Size is not what a site can cut. The only record of the division is
in that person's head, so nothing finishes the job for a site that is away. And a drill could not show a part that is late, since its
operator reached every site directly, across any partition.

Nothing leads the fleet, so there is no shared ledger in which to put the call.

## What was chosen

The site that takes the call records it in its own ledger, with the division. What it owes each site is then a pure function of that
ledger and the time (`State.Owed`). The leader sends what is owed, and records each acknowledgement. It holds nothing else that matters,
so a new leader needs no handover. At its site a part is an ordinary command, with the baseline, status and report that any has.

The options below were weighed by argument and were not built, unless figures are given.

**A two-phase commit across the sites** would make the call all or nothing. But a grid wants what can be cut now: one silent site would
stop the others' megawatts, or hold them in doubt.

**A type of its own for the call** was the first sketch, with its own lookup, repeats, receipts, release and retirement. It turned out that
a feed's ceiling already has the same life: no baseline, started by time alone, replaced by a deeper one in the same scope. So the call is a
`Command` with `Parts`, and the feeds' rules moved to `scoped.go` and serve both. `GET`, `DELETE` and tickets needed no new code.

**The entry holds the division, and not the offers.** If the ledger divided, every change to the rule would need a new entry format, and
members would have to agree to the last bit of floating point.

## A release must not be overtaken by its part

A part can sit in a dead leader's socket and arrive after its release. There were three ways to deal with that:

| Option | Why not, or why |
|---|---|
| Send the release only once the part is acknowledged | A site that was away for the whole call would come back, start a cut that nobody wants, and end it |
| Number the messages between each pair of sites | A second piece of durable state, which a recovery from an old copy would set back |
| Let the release carry the part's whole request | Chosen. If it comes first, the part is recorded as cancelled. The late part is then a repeat of an id, and an id never runs twice |

So any delivery may be repeated, and reordered with any other. `TestPartsConvergeWithNoGapAndNeverReturn` plays 300 such histories.

## Replacement

A part could have named the old part in `replaces`. But that is refused if the old one never arrived or has ended, and the giver cannot know
which. Parts run `alongside` instead, where the deepest binds, and the old part is withdrawn once the site has acknowledged the new one.
That also keeps a part and a site's own commands from ending each other, and makes the same call at two sites harmless.
At first a weaker call was then reached only by the old part's release ramp. The withdrawal now names its successor, so the old part ends as replaced, with no ramp.

A deeper call that was divided afresh could give one site less than it had. That site would rise at once, while another might never get
its deeper part, and the area would go the wrong way. So only the difference is divided. `TestPartsAddUpAndMoveOneWay` checks 5,000 pairs.

## A site that cannot be asked

Giving it a share by its last offer is fair, but plans a shortfall that the other sites may have the room to avoid. Giving it nothing leaves it
free to grow into the others' cut. So the sites that answer give first, up to their offers, and a silent one gives only what is left.
It always gets at least 1 W, which holds it to its baseline once it is back. The price is that a site which misses the 0.7 s, as in an
election, gives almost nothing for the whole call, and the others work nearer their offers.

Under a ceiling a silent site keeps room for all that it last drew. Every controller asks its peers each 2 s, so that a new leader has that figure too.
With no figure at all it is taken to be like the others, and the part says `assumed`. Refusing the call was the alternative. It was dropped because the
parts still add up to the ceiling, so a wrong guess can only give a shortfall, which is reported.

## Moving a shortfall

At first a part was never moved. A site that lost its leases then left the area short for the rest of the call, while its neighbours had room.
A site that was recovered from an old copy never got its part again, and one that missed the ask gave 1 W for hours.
All three have one cure: a part has revisions. Every 2 s the giver's leader compares its record with what the sites say (`area.Watch`), and records any change before it sends it.

Two choices were made by argument:

- **Move the shortfall, or add to the others' parts and take that back later?** Adding needs a second rule for the taking back, and overshoots until that fires. Moving keeps the sum, so nothing has to happen when the short site recovers.
- **Change the site's command, or give it a new one?** A command whose size changes would need a history in the planner, the report and the scorer. A new command that replaces the last and borrows its baseline needs none. It costs a row in the list of commands.

The rest was measured in virtual time, on simulated accelerators. Three called sites of 187 kW (`busySite` in lab/virtual's tests) cut 150 kW, with two receivers, on seeds 1 to 3.
The third site loses its links at 105 s. Figures are of the area's true cut from 100 to 259 s. Each variant is a one-line change in `redivide.go`, so none has a commit.

| Fault | Rule | Seconds under 97% | Mean | Highest 10 s | Changes to the first site's part |
|---|---|---|---|---|---|
| It loses the receivers | Nothing moves | 151 to 153 | 93 to 94% | 96% | 0 |
| | **Move what has lasted 3 s** | 9 to 10 | 101 to 102% | 104% | 1 |
| | Move at the first sight | 8 to 10 | 101 to 102% | 104% | 2 to 4, once back again |
| It falls silent | Move its whole part | 9 | 113 to 115% | 122% | 7 to 9 |
| | **Move what it cannot cut alone** | 10 | 101 to 102% | 105% | 1 |
| It falls silent four times, for 3 to 15 s | Nothing moves | 58 to 61 | 97 to 98% | 110% | 0 |
| | **As chosen** | 23 to 28 | 108 to 109% | 117% | 5 |

No rule helps the first seconds: the cut fell to 64 to 76% under all of them when the links were first lost.
With a link that keeps failing, each silence took a little more from that site, since a site that has work away offers less alone. It then cut about 40 kW for a part of 20, which is the 117%.
That was the planner learning the surge of returning answers as noise. With that mended, the same runs were under 97% for 9 to 18 s, and their highest 10 s was 103%.

A site that missed a call of 110 kW could be given its whole share when it returns. The others rise sooner than it falls, so the area dipped to 83 to 87% for 5 s.
In steps of 5% of the call the least second was 99 to 102%, and it had 75% of its share after five of them. Stopping there keeps noise in the offers from moving anything.

Under a ceiling nothing of a silent site's is moved. It may be drawing all of its part, and that room would be counted twice.
For the same reason an eased part waits until the deeper ones are durable. `TestThePartsInForceNeverAddUpToLessThanTheCall` plays 100 histories of that.

## When the giver is lost

Letting another site take over the division would need an election among sites, and two givers across a partition would each count the same room.
A release needs no such agreement, since it is final and commutes with everything. So each part records its call and its sites, and any site of the area can copy the call into its own ledger as released.
It then owes the withdrawals as the giver would have, and one to the giver too. Nobody moves parts meanwhile.

## The report

An area's report adds up each site's own, so every doubt about a meter or a baseline is judged once, where the evidence is.
Counting a missing site as zero looked safe, but is not: that site may have risen. So an interval without every site is `incomplete`, even if the others alone meet the call.

## Wrong guesses

- The 40 kW for a part of 20 looked like the lever for sending work away being let go too slowly. It was not: the site aimed that deep with or without leases. The cause was its margin for noise.
- The scorer called a site dishonest for saying `normal` 10 s after a call that a partition had kept from it. A site's status is now judged from when such a part arrives. Its cut, and the area's, still count from the call.
- Virtual time was expected to pass as it was. Two of twelve random schedules were scored as invalid, with "0 of 1 planned commands acknowledged":
  a site was still away when a 15 s call ended. The old operator had hidden that, since it repeated the part until the site was back and then ran it in full, after the call's end.
  A part is now excused only if a site of the area is without power or cut off at the call's end, and some site must still acknowledge each call.

## The rules in detail, as of 0.6.0

That site asks the others for their offers, for up to 0.7 s, and records the division. Its leader then gives each site its part until each has it.

| The call is | It is divided |
|---|---|
| Within the offers of the sites that answer | By those offers. A silent site is only held to its baseline |
| Deeper | The rest goes to silent sites, by their last offers, and then to all, by how deep each can go in 5 minutes |
| A ceiling | As the cut that it asks. A silent site keeps room for its last known draw, or for the others' mean |
| One that replaces another | Only the difference is divided. Each site keeps its old part until it has the new one |
