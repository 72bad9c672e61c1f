# Hosts that stall: second runs, false loss and refusals

Every run on separate machines had a few answers that ran twice with no fault, and earlier records could not say why. [These runs](placement-on-separate-machines.md) logged each failed run's gate and cause, beside each host's own probe.
All figures are from simulated accelerators, on virtual machines whose hosts took 10 to 23% of their time.

## Why answers ran twice

| Cause | A unit in a cut | At 15,800 requests a second | Mended by |
|---|---|---|---|
| The gate's host stalled, and its link was silent for 0.5 to 4 s | 3 | 83 | [Patience](#a-gate-asks-for-patience) |
| A congested router took itself for an island, and left streams that had no token yet | 2 | 0 | [Taking no queue for an island](#a-queue-is-no-island) |
| The client's own host froze, and it repeated a request that had had no event yet | 0 | 9 | Nothing. With no event id, a private key cannot name its run |

The 86 came in six spells, on four hosts, each of which was losing two thirds or more of its cores. Median echoes took 0.1 to 1.2 s. A gate's own lag often did not show it, since the network's tunnel was what starved.
All the gates of a host fall silent together, so routers also took them for a dead rack, and left after 0.5 s.
The earlier runs' ten fit this, as seven of them left three instances within one second. Their records cannot prove it.

## A gate asks for patience

A silence of a second looks the same whether the machine is stalled or dead. What differs is the time before it. A stalling host holds packets, TCP sends them again, and the receiver reports the copies as needless.

| Needless resends for each gate in 3 s, at some time in the last 15 s | 3 | 5 | **8** | 12 | 20 |
|---|---|---|---|---|---|
| Spells that it would have foretold, of 6 | 6 | 6 | **6** | 5 | 5 |
| Share of gates' time that it marks, in four runs | 12–30% | 6–23% | **3–17%** | 1–11% | 1–7% |

Those are hosts' counts, divided by their gates, and the threshold was chosen on them. A gate counts links, so that one stalled router marks nobody: a fifth of its busy links is about 7.
It then marks its pulses for 15 s, and both ends wait 4 s, as for [a congested router](a-congested-router.md). A router of 0.7.0 takes the mark for a shortage of CPU, and waits twice its usual time.

**The price:** answers on such a gate are late where a move might have kept them on time, and by more if it then dies in silence. A network that holds no packets never pays it, and a killed process is still left at once.

| Not built | Why |
|---|---|
| A longer wait for every link | A context of 29,000 tokens has [0.65 s for noticing](silent-machines.md) |
| The router's own memory of a link's silences | A link carries one or two answers, and a growing delay leaves no silence until it is too late. The gate sees 40 links |
| Ask the controllers whether the gate is heard | Its reports take the same stalled path |
| Start the new run, and keep the old until one gives a token | That is the second run |

## A queue is no island

A router finds an island when most pings go unanswered for 0.3 s, while some later one is answered. A queue of 120 ms that is uneven among peers does just that. The router then left each stream with no token, and handed it back to its client.
No gate now counts as beyond an island while the router's own queue has requests refused. The links' watch already waited in that state.

## A stall is no loss

In Larkspur's first run a request took 1.37 round trips with no cut, though only 0.04 gates declined it. The counts showed a heap at exactly four round trips, which is the most that passing over [lossy gates](packet-loss.md) can take.
Yet 99.9% of the gates' resends were needless. A gate took each back once it knew that, but the word comes about 0.1 s after the first copy's acknowledgement. So one stall marked the gate as lossy for 15 s.
A gate that is passed over is also the emptiest, so about a tenth of the gates drew 40% of the large pool's first proposals.

A resend now counts only after 0.5 s, so real loss is found that much later.

## A router that comes and goes

All 104 refusals of that run had been kept too long by a congested router. Its queue drained as soon as its clients had left, so it called them back: one did so four times in 14 s.
Of 97 refusals before the router's death, 90 came within 10 s of the same router's last turning a request away.

A router whose queue comes back now advises its clients to stay away for 10 s for each earlier spell of about the last 30 s, and for at most 30 s. One hiccup costs nothing, and clients that cannot leave are served as before.
Accepting such requests late was the other choice. But an accepted request's target outranks a refusal beside room.

## What the last two gave

Larkspur ran twice on the same 84 machines, before and after both. The hosts were also quieter the second time, so only the search's figures are clearly the change's.

| | Before | After |
|---|---|---|
| Seconds in which a host stalled, of 20,300 | 672 | 191 |
| Round trips: with no cut; in the cut | 1.37; 1.15 | **1.02; 1.04** |
| Requests with no cut that took exactly four round trips and no decline | 3.7% | 0.05% |
| Refused | 104 | 5 |
| Late, all beside a stall | 1,183 | 163 |

## What is left

Two later runs of the unit had 1 and 0 second runs, and one of Larkspur had 1. Their hosts were quieter, so they do not show how much patience gave.

- **A stall with too little warning.** One gate's host had had about 4 needless resends for each gate in 3 s, and then held a link for over 0.6 s. That is all that a context of 32,000 tokens can wait.
- **A router's own host,** with echoes of 1.6 s. It moved one answer, and its routers caused 32 of that run's 34 refusals.
- **A gate with under three busy links** never marks itself. Most of [a campus's](a-campus-on-separate-machines.md) are such, and 9 second runs there were on stalled gate hosts.
- **The first spell** of a router's queue still refuses what it has kept too long.

## The refusals that remain

Three runs with these mends refused 54 requests beside room. We read the code for each cause, and changed neither rule.

- **48 had been kept too long.** A request lies unread while its router's host stalls. The router then measures a queue, and turns it away. The next router finds that not even an empty instance could be on time, and refuses it.
  A short prompt has only about 0.35 s to spare, so the stall has already decided that it cannot be served on time. The choice is between a refusal and a late answer, and the promise is that an accepted request is on time.
  A client that sent a second copy after 0.2 s would avoid both, but with no event id a private key cannot name its run, so that could run twice.
- **Five met a full backlog** at the busiest routers. A router gives waiting work a quarter of its open files, which was 5,000 on those hosts, and a client asks three routers. Asking all 40 would multiply the load once all are full.

What we could mend is the spell's length: after a stall of 0.6 s, [a router's own pings](a-flood-of-pings.md) could keep its queue standing.
