# Finding room on separate machines

## The questions

One machine cannot answer these. A unit at full size takes over 200 cores, and its cut was lost only when round trips grew with the load on a real network.

1. Does a unit hold 90% of its offer, with [the new search](finding-room.md), through the loss of its leader, its busiest router and a rack?
2. How many round trips and gates does a request take there? The goals are 1.3 and 2.5.
3. Is its offer within 5% of virtual time's? 0.7.0's was 16% under.
4. Where does the time go now?
5. Do a called site and two receivers work across real delay, and through a receiver's loss of power? That needs separate machines, but not many.

A rehearsal at a twentieth of the size comes first, so that the large run is not spent on a fault of the drill.
