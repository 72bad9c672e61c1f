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
It costs one thing: a weaker call is reached by the old part's release ramp, and not at once.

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

A part is never moved to another site later. A silent site may well be holding its cut, and under a ceiling its room would be counted twice.

## Wrong guesses

- Virtual time was expected to pass as it was. Two of twelve random schedules were scored as invalid, with "0 of 1 planned commands acknowledged":
  a site was still away when a 15 s call ended. The old operator had hidden that, since it repeated the part until the site was back and then ran it in full, after the call's end.
  A part is now excused only if a site of the area is without power or cut off at the call's end, and some site must still acknowledge each call.
