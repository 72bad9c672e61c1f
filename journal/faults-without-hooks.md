# Breaking real processes without hooks in them

## The problem

Drills must partition, delay and drop traffic between hundreds of processes on one machine, for any user, and without root. A switch
inside the product would test the switch, and would ship.

## Proxies, and a loopback address for each node

Network namespaces and firewall rules need root, so they were not built. Instead the drill puts a TCP proxy in front of each listener,
and each node dials from a loopback address of its own (`--source-address`, which a host with several interfaces needs anyway). The
proxy knows both ends of every connection without reading it, so mutual TLS stays on.

Proxies cost CPU: at a tenth of Larkspur on 8 cores, the run with proxies on the request path refused 912 requests in its first 40 s,
before any fault, while the runs without them refused none. So a drill proxies controllers only if it has a network fault, and gates only
if that fault is between routers and machines.

A proxy cannot drop bytes, so it holds them, as TCP's retransmissions would. That makes a one-way partition harsher than a real one, where
lost acknowledgements soon stop both directions. We kept it: a peer that talks and does not listen is a fault too, and it showed a stream
stalling for 3.3 s on a link that still looked alive. Our first guess, that the gate's pulses kept it so, was wrong: without them the gap was
still 3.0 s. A gate now closes a link on which it has heard nothing for 2 s instead of 4, and the gap is 1.4 s.

## What went wrong

- **The proxy finished calls that had been given up.** It accepted every dial during a partition and delivered them all on healing. In
  the island drill 26 requests were late in that second, and the cut fell from 120 to 98 kW. It looked like a fault in rejoining. Once
  the proxy dropped callers that had hung up, as a network does, none was late and the least was 120 kW.
- **A full machine looks like a broken product.** A tenth of Larkspur at clock scale 1 leaves an 8-core machine 1 to 25% idle. Of the first
  such runs, those on the slower machines had up to 5,646 late requests, from 7 s on and with no fault yet. At clock scale 0.5 the same runs
  had none. The scorer calls a run invalid when its load generator falls behind, which caught the worst of these, but not every one.
- **`nice` did nothing.** Linux shares CPU out by session first, so a whole cluster weighed as much as one background job beside it.
  Each node now has its own session.
- **The demo did not fit.** With 100 instances it passed on two cores, but used 1.9 of them. It now has 50, and takes about one.

## Ports

Picking a free port and closing it races with every other process, and a killed node's port must stay its own. Passing listeners down
to the children would make a dead node accept connections. So the parent binds each port without listening. Linux lets the child listen
on it, gives it to nobody else who asks for a free port, and refuses connections while the child is dead.
