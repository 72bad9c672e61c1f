# Drills that say where their time went

[0.7.0's table](where-the-time-goes-0.7.md) took a patched build, a separate monitor on each machine and four scripts. Thousands of requests were late in those runs, and only that monitor showed that nearly all had met a stalled machine.
A drill on separate machines now gives most of the table by itself, and the scorer applies the rule for stalls. [The manual](../docs/scoring.md#on-separate-machines) has both.

## The probe

Each host's drill already watched its own timer, but only for a table that the scorer never read. It now also times datagrams to up to eight other hosts, 50 a second, and writes each second as a record.

- **The median of several peers,** so that one stalled host does not make all that ping it look stalled.
- **A lost echo counts for nothing.** Otherwise a partition, or a peer that has died, would excuse lateness on healthy hosts.
- **The probe runs in the drill's process.** No node has a part in it, but on a load host it shares that process with the generators. Their pauses are not Ebbgate's either.

## What a stall may excuse

A node that starves its own host would also make the timer slip. So nothing is excused if any host was over 70% busy, or if over 15% of punctual requests met a stall too. The rule says "machines are over 70% busy". A mean over all hosts would let one overloaded router hide, so each host is held to it.
For a late first token, only a stall before that token counts. The punctual share uses each request's whole life, which can only make it larger.

## What is still missing

The records show when a command was acknowledged, when instances took their last request and emptied, and when power fell. They do not show when the command became durable, or when each router and gate had its plan. Those need the product's own timeline.
Clock offsets between hosts are not corrected. None of this has yet run on separate machines: it was tested on planted records, and with six hosts as processes of one machine.
