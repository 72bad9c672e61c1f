# When an answer leaves a silent machine

Figures are from simulated accelerators, in virtual time unless they say otherwise.

## The problem

A gap is [unavoidable](../docs/scoring.md) if 0.65 s of noticing and the reading of its context pass 3 s. So an answer of 29,000 tokens has 0.65 s for everything else.
With a rack cut off, avoidable gaps reached 3.24 s. I logged every step of each answer that waited over 3 s, in five runs at full size, and found this:

| Where the time went | Seconds |
|---|---|
| Noticing | 0.54 |
| The last token's age at the failure, on an engine in mid-prefill | Up to 0.12 |
| An engine slower than its kind | Up to 0.13 |
| Asking about 80 busy instances, none of which could take it | 0.04, and more on a real network |
| A proposal to another of the silent gates | 0.15, at times |
| Waiting for [a key's registrars](keys.md) in the silent rack | 0.2, at times |

The first three alone can pass 0.65 s, and only the first is ours to change. But a shorter wait for every link would move answers whenever a network stalls.

## One need

Three rules each guessed whether an answer was short of time: one for long contexts, one for streams with no token yet, and one for searches.
They are now one figure, the part of the 3 s that an answer **needs**: its reading on an empty instance, with 15% and 0.2 s to spare. Time that it has already waited counts too.
It spends what is left on its silent link, then on yielding to others, then on asking busy instances.

| Silent | The link is given up after | An answer leaves no sooner than |
|---|---|---|
| One or two gates, or all | 1.0 s | 0.6 s |
| Three or more, while most are heard | 0.5 s | 0.3 s |
| Most, but not all | 0.5 s | 0.5 s |

A link that has lately come back from a stall puts its router in the first row. The third row was a mistake's cure: at 0.3 s a router on an island does not yet know it, and moved long contexts onto its own rack.

A quiet gate pulses within 0.3 s, which leaves no margin for a limit of 0.3 s. Pulsing every 0.1 s would triple the packets of answers that are not streamed, so that was not built.
The router instead asks for a pulse when a link has been silent for a while, and the gate replies at once. That keeps the margin of 0.2 s that the longer limit had.

## What it costs on a network that only stalls

A rack of a fifth-size site is cut off five times, briefly. About 550 to 750 answers are on it in all.

| Rule | Moved by stalls of 0.2 s | Of 0.45 s | Late then |
|---|---|---|---|
| 0.5 s for all | 0 | 0 | 0 |
| The link is given up at 40% of its neediest answer's spare time | 0 | 136 | 3 |
| Only if that answer could not wait 0.5 s | | 94 | 2 |
| **Only that answer leaves** | | 18 | 1 |

Long contexts sit on packed instances, so each had many neighbours on its link. A stall of 0.3 to 0.5 s cannot be told from a failure in time, and the longest contexts pay for one with a needless move.
Starting the new run without dropping the old would avoid that, but it gives one key two live runs, and was not built.

## A full site

On `faults/overload-small-site` real processes had gaps of 3.12 s after a pause, where virtual time had 2.9. Answers there wait for room after the notice, so one in an overloaded pool now needs 1.25 s more.
These are the longest gaps of 24 seeds, as mean and worst:

| | Pause | Partition | Hung engine |
|---|---|---|---|
| Before | 2.26, 2.67 s | 2.42, 3.32 s | 2.67, 3.12 s |
| After | 1.96, 2.44 s | 2.08, 2.69 s | 2.66, 3.21 s |

A hung engine is noticed by its gate, after 1.1 to 1.6 s, and is still late in about one run in ten there.

That site also refused needlessly in 5 of 60 seeds, always 2 to 3 s after a failure. An instance that had just read its inheritance seemed busy, and kept time for the next loss.
Judging it by a load that does not look ahead left 5 such runs, and took those with late answers from 4 to 8. An instance that has just caught up now keeps no reserve: none refuses needlessly, and 6 have late answers, all at the hung engine in the four traced.

## Clients that have left

An isolated router hands keyed answers back, and the repeat shows that the client is still there. It used to move unkeyed ones regardless, since a client that is cut off closes nothing.
It now sends a heartbeat, or a TCP keep-alive probe if the answer is not streamed, and searches only once the kernel has had an acknowledgement. A client that returns within ten minutes still gets its answer.
Failing such answers would be simpler, but would break the first promise for clients on the island. The test drops packets at the client's socket. Virtual clients always have keys, so no drill measures this.

## A failure that did not come back

One run of `faults/production-with-faults` on real processes had 35 late, with gaps of up to 6.6 s. Its records were not kept. The same commit has none late in eight seeds of virtual time.
Twelve commits later, the same seed on real processes had none late and a worst gap of 2.60 s. A run on an idle machine passed too. So the host was probably the cause, which is an inference.

## What is left

With a rack cut off, nobody is now late but for unavoidable gaps, and those fell from 40 to 12 in five runs. With four racks, six others were late in five runs, against 24.
Three that I looked at were new small requests. In a split that I traced, such a request asked four silent gates in turn and then silent registrars, which its 0.5 s cannot bear.
After one timeout a request now waits 0.05 s for each gate. Shortening its first wait too would mark healthy gates as down on any busy host, so that was not built.
