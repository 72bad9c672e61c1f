# A router that floods its own path

In [a run of 12,000 gates](a-campus-on-separate-machines.md#what-else-the-first-run-showed), a host with six routers lost five of its eight cores for a moment. It then sent three times its usual packets, and its echoes took up to 11 s until the run ended.
Virtual time could not show this, since its cap on packets charges only streams.

## Reproducing it

A real router has links to 1,000 stand-ins for gates, on fake time, through one queue that carries so many packets a second. It gets no requests, and so needs 15 packets a second. The queue stalls once.

**After a stall of 0.6 s, a path of 4,000 packets a second never recovered.** Each gate that is found down sets off 16 pings, so the stall has nearly all found down. Each is then pinged twice a second, at three packets a ping.
Those 6,000 packets make every reply too late to bring its gate back. After a stall of 1 s the queue had grown to 9 s within 20. On narrower paths the router also gave up each link two or three times, and shook hands again.

## The designs

Each cell is one run, and gives the seconds from the stall's end until no gate is down and the queue is under 30 ms. A dash is for a router that had not recovered after 20 s.

| Stall, s | Packets a second | Unpaced | A sample, then all | **Earned pings** |
|---|---|---|---|---|
| 0.3 | 4,000 | 0.1 | | 0.1 |
| 0.6 | 4,000 | - | | 3.1 |
| 1 | 8,000 | 0.7 | Under 1 | 0.5 |
| 1 | 4,000 | - | Under 3 | 2.2 |
| 1 | 2,000 | - | - | 6.3 |
| 1 | 1,000 | - | - | 13.9 |
| 3 | 4,000 | - | - | 3.8 |
| 6 | 2,000 | - | - | 6.9 |
| 6 | 200,000 | 0.1 | | **0.6** |

- **A sample, then all** pinged 32 silent gates each half second while none answered in good time. The queue drained, a reply was prompt, all 1,000 were pinged at once, and the flood began again.
- **Earned pings** (`reach/pace.go`) are TCP's slow start. A tick has 4 pings, and 2 more for each reply that waited under 80 ms. So they double until the path begins to queue, and stay at what it carries. Meanwhile a loss sets off no others.
- We did not build one ping at a time for each link. That still leaves 1,000 on their way, and a router needs its late replies to know that its path is slow.

Pacing begins only when over 128 gates are silent or lag, and none has answered in good time for 1 s. It ends after 2 s with no queue. So a small site, a dead rack, an island that hears some gates, and gates that refuse connections are all pinged as before.
Dials need no rule of their own: requests avoid a gate that is down, so only its pings dial it.

**The price** is the last row: a router that was cut off has all its gates back half a second later. If only one of 1,000 silent gates returns, finding it takes about 25 s.

## What is left

- **The first wave is not paced.** It is how a router finds an island within a second, and until a reply comes a stall looks the same. On the narrowest paths it is most of the time to recover, and it still has links given up.
- The queue here loses nothing and has no resends. That this was the large run's cause is likely, but its records cannot prove it.
