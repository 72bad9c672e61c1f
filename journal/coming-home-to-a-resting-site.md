# Answers that come home to a resting site

Figures are from virtual time on simulated accelerators, on the fleet's real traffic with nothing flexible. kW are for a site at full size. It is called for 4,000 kW at 120 s, and is cut off from its three receivers at 330 s.
Unless a table says otherwise, it is of seed 1 at a twentieth of the size.

## The problem

At a fifth of the size the site refused 3,004 requests, and 1,236 were late (F7). I first suspected that new requests were being admitted ahead of the answers that had come home.
They were not. At a twentieth, eleven large ones started in the four seconds after the answers arrived. It was the moved answers that were late.

Those brought 2.75 million tokens to 49 awake instances, which can read about 1.35 million within the gap. **So half of the text is late in any order.**
The [usual order](riding-through-faults.md#answers-that-come-home) puts the longest contexts first, since that is how all can be on time. Here it let 30 contexts take most of the time, and hundreds of short ones waited behind them.

## What a larger reserve buys

The reserve is 1.1 times what the site's own work needs. To read everything in time would take about 100 large instances, and the site has 88. So no reserve mends this.

| Reserve | Instances that rest, of 138 | Cut before the fault, kW | Refused | Late, longest first | Late, short first | Cut 30 s later |
|---|---|---|---|---|---|---|
| **1.1** | 61 | **4,045** | 709 | 314 | **196** | 3,010 |
| 1.4 | 40 | 3,560 | 541 | 281 | 153 | 2,210 |
| 1.7 | 20 | 2,970 | 421 | Not run | 64 | 1,550 |
| Nothing rests | 0 | 2,730 | 364 | 107 | Does not apply | 800 |

Each 100 kW of depth costs about 26 refusals here, or 500 at full size, and only if every link is lost at once. Any reserve that helps misses the goal of 4,000 kW, so it stays.
The last row is a site that sends away all that it can. At the 2,300 kW of the other drills it refuses fewer, and hardly any answer is late.

## The order

| Option | Late | Refused | Worst gap, s | Worst over its reading, of those too long for the gap |
|---|---|---|---|---|
| Longest first | 314 | 773 | 9.7 | 0.3 |
| A moved answer may fall 3 s behind its pace, so that its engine reads without pause | 358 | 646 | 8.4 | 0.3 |
| The same, only once the gap has passed | 327 | 717 | 8.4 | 0.3 |
| Contexts of over about 8,000 tokens go last, but for those too long for the gap | 137 | 639 | 10.3 | 7.7 |
| That, and the pace is let go | 154 | 613 | 8.4 | 2.6 |
| All of over about 5,000 go last, and the pace is let go once the gap has passed | 100 | 621 | 15.6 | 7.5 |
| **Over 8,000 go last, but for those that need all of the gap or more** | **196** | 709 | 9.6 | 0.3 |

Letting the pace go ends the overload sooner, but makes more answers late. It also needs a new word between routers and gates, so it was left out. The commit "Trial: let moved answers fall behind their pace" has it.
A very long context needs an empty instance. If it goes last it finds none for many seconds, so those still go first.

The new order is right only if some must be late anyway. So the plan says when machines rest and more is away than the pool can read, and a router uses it only once all peers are silent. In the trials above it was always on.

| With the chosen rule | Late | Refused | Worst gap, s |
|---|---|---|---|
| Seed 2 | 121 to 29 | 461 to 372 | 9.7, as before |
| Seed 1, at a fifth | 1,236 to 832 | 3,004 to 2,665 | 10.7 to 12.0 |
| Three seeds of a small site, with no context over 20,000 tokens | 234 to 88 | 206 to 137 | 5.1 to 6.9 |

At a fifth, the worst gap of a context that is too long for it went from 0.9 s over its reading to 9.5. I did not trace that one.

## What stands in the way

- The site cannot read the text. Only sending less away would mend that. Long contexts are two fifths of it, and keeping those at home was not tried.
- The scorer counts a machine that is off as room, so each of those refusals is a violation.
- The answers that outlast the surge are spread over nearly every awake instance. So the cut is still 9% short a minute after the links return.
- A site with one peer keeps the old order, since one silent link may only have lost a packet.
