# Learning how tightly a site really packs

All figures are from simulated accelerators.

## The problem

[On separate machines](placement-on-separate-machines.md), a unit offered 1,569 kW and was called for 1,412. With all waiting work held it reached only about 1,400 by 30 s, and gates declined 1.16 proposals a request.
All through that hold, status went on offering about 1,600 kW. The site had just shown that it could not deliver that, and the forecast learned nothing.

The forecast's only loop checks what it said about the next second or two. Work that overflows onto closed instances hardly shows there, since each of those is about to empty. But another is woken as it does.

Virtual time shows the same with a round trip of 120 ms to gates. On the traffic of `faults/slow-search` at 0.3 of its size, the small pool then keeps about five times its allocation busy, and the large one a quarter more.

## The design

In a cut, the forecast records each second what a pool would draw 10 s later on its fewest instances. If its work has not changed, the error turns a slow loop (`forecast/floor.go`).
The loop's value is a share of further instances, which every forecast of the deepest cut then counts. So the offer, the levers and status all follow it. A successor gets it, and it fades over an hour.
Only the part of an error beyond one standard deviation, or one instance, is learned, since the offer has a margin for that already. The power of the most instances that any plan meanwhile had to spare is taken off too.

The first rules asked only whether the pool had none to spare:

| Counts as having none to spare | At a fifth of the size, the offer late in a hold of about 258 kW |
|---|---|
| No loop | 292 to 312 |
| Every plan of the last 10 s gave it its fewest | The same: it never learned. Steering keeps opening busy strays, which seems to cost nothing |
| Half of them did | 279 to 297 |
| Half of them gave it no more than its fewest and its [headroom](finding-room.md) | Not run at this size |

These are with the last rule, at 0.3 of the size and a round trip of 120 ms, on one seed. The figures are means from 55 s into the hold, in kW.

| The command | No loop: cut, and offer | With the loop |
|---|---|---|
| Beyond reach | 456, 469 | 456, 443 |
| The whole first offer, of about 400 | 404, 463 | 399, 424 |

With a round trip of 50 ms it learned under 2% of the large pool, and the offer of 498 kW stayed just under the deepest cut of 506.

That last rule was wrong for a small cut whose steering swings between the fewest instances and nearly all. Two thirds of its plans counted as tight while every instance stayed busy, so a test's offer fell from 108 kW to 49.
Taking the spare instances' power off the error mends that, and learns as much on the slow network: beyond reach, the median offer from 60 s on was 452 kW where the last rule gave 454, for a cut of 452.
In a cut of the whole first offer it learns less: the offer was 436 kW, for 424 with the earlier rule and 463 with none.

## What stands in the way

- **A site's first cut teaches it, so the first offer is as high as before.** Nothing that I found before a cut foretells how it will pack. It takes 30 to 50 s to learn.
- It has not run on separate machines, and I did not find why those pack less tightly. Their record has about 110 large instances with four answers or fewer in the hold, and 200 small ones busy.
- It learns the instances that are woken in 10 s. If their answers last longer, later horizons have more than it counts.
- On ten instances, a second stray for a few seconds takes up to 4% off the next offer.

## A rack

A busy unit's cut is not steady through the loss of a rack. That unit fell from 1,448 kW to 1,295 for a second, where steady allows 1,370. [A later entry](a-rack-and-the-steady-band.md) has why.
