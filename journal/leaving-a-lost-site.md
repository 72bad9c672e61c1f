# Leaving a lost site

## The problem

Drills gave a client 1.2 s to notice that its site had lost power, and noticing sooner was [the largest gain left](taking-work-back.md#what-is-unavoidable-and-what-is-ours).
We first timed the real client in fake time, 1 ms from its site and 35 ms from a fallback. **It was slower than the drills assumed.** It took up to 1.2 s to give up on its own router, and only then probed the others.

| Seconds until the fallback is sent the request, over 43 phases | Before | After |
|---|---|---|
| A stream | 1.57 to 1.87 | 0.72 to 0.87 |
| The same, if probes need new connections | 2.21 to 2.50 | 0.72 to 0.87 |
| A request with no reply yet | 1.18 to 1.47 | 0.73 to 1.02 |
| The same, if probes need new connections | 1.82 to 2.11 | 0.73 to 1.02 |

So all earlier figures for a site's loss of power were too kind.

## Options

| Option | Why, or why not |
|---|---|
| A shorter notice for all | One router's silence is weak evidence, and clients of a single site would pay too. Not built |
| A verdict by 0.65 s at the latest | It could then come at 0.5 s, and a packet that is lost twice stalls a stream for 0.6 s. Not built |
| **Probe all routers and the fallbacks at once, when one probe is 50 ms overdue** | Chosen. The site is lost if no router answers or sends a byte for 0.45 s, while a fallback answers. With no stream to go by, it is 0.6 s |

A stream stays through a silence of 0.62 s, if any router answers, or if the fallback is silent too. It has two costs. A longer break in the path to the home site alone now moves the request, so that both sites work on it for a while.
And a call that may leave looks twice as often, so a quiet one sends up to twice the probes. The test's network has no handshakes or real losses, so we do not know how often the verdict is wrong on a real one.

Virtual clients take the worst case of that test, from the same constants. They still share what they find, as the clients of one process do.
On simulated accelerators, that took 30 unused schedules with agents [from 407 late to 359](a-reserve-for-moved-answers.md#result), and from 997 refused to 743. The gain over the old real client is larger, and was not measured.

A first draft took up to 1.32 s for a request with no reply. Its hurried probe gave up before the others had, and the call then began them afresh. It now waits for those.

## The lost site's baseline

A site that is called while it has no power understates its cut (known issue F4). We guessed that the site which divides the call could send it its last baseline, and tried that in virtual time. None of it was committed.

- Of the nine schedules in 200 with a wrong status after a loss of power, eight had no power at the call. **In all eight that site is alone in its area,** and takes the call itself after its restart. The divider has no earlier baseline, and nothing changed.
- With a second site in the area, we took the power 0.5, 5, 15 and 40 s before the call, on one seed:

| Baseline | Honest runs, of 4 | |
|---|---|---|
| The site's own, as now | 3 | |
| The last that it gave | 1 | Overstates the cut by 11 to 68 kW, since the true baseline includes the dark seconds |
| That for the time until it was last heard, and its own for the rest | 1 | Overstates it by 8 and 15 kW in two runs |
| That for the same time and nothing for the rest, if this is over its own | 3 | Never took effect |

Claiming too much is the worse error, so F4 stays. It needs a record of the meter that outlives the site.

### The real cause

That conclusion was wrong. Controllers already save the leader's memory every 5 s, with its history of power, and a site's own command already counts from its first try. **A call for an area dropped its first try,** so its parts counted from when it was recorded.
It now keeps that in `waited_s`, a field that the ledger had, and tells each site. In nine such schedules the baseline is from 2.7 kW under the truth to 0.8 over. In the five that were measured before, it was 21 to 71 kW under.

Most of those runs still fail, by a promise that is too low just after the restart. And three limits remain:

- A first try counts for at most a minute, and `ebbgate curtail` gives up after 10 s. Running it again is a new first try.
- Seconds in which gates were down count as idle power. That is what a simulated site draws when it "loses power". A real one draws nothing, so gates now [say when their hosts booted](bugs/X8403-dark-machines-count-in-a-baseline.md#if-the-controllers-lose-power-too).
- The fix was checked in virtual time and on the ledger's rules, but not through an outage of real processes.

## What a second reading found

The drills gave every client the quick verdict, as if all shared one process. The real client is slower in three cases.

| Case | Real client | Drills assumed |
|---|---|---|
| A fresh client sends 0.5 s into the outage | 1.37 s | 1.02 s |
| No reply yet, 35 ms from the lost site | 1.15 s | 1.02 s |
| A stream whose first fallback rejects its key | 0.94 s | 0.87 s |

So drills again take 1.2 s for all but a running stream. The figures above predate that, and are somewhat too kind. The first and last rows still are not modelled.

## The rules in detail, as of 0.6.0

- A site counts as lost once all its routers are silent together while a fallback answers. A stream then leaves within 0.8 s, and any other request about 1 s after it was sent, plus a few round trips. With only one address for the site it takes longer. If only the path was down, both sites work on the request for a while, and you still get one answer.
