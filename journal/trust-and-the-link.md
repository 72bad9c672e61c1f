# Trust between sites, and their link

What sites decide is in `core/lease` and `core/attempt`. This is how real processes carry it. Figures are from simulated accelerators, on three cores of a busy machine.

## Whom a site trusts

The danger is that a peer's node passes for one of this site's. Every port checks a role, so a foreign controller that did could sign plans, vote, or enrol gates.

| Option | Why not |
|---|---|
| One authority for the fleet, with the site in each certificate | Its key would be the one thing that leads the fleet. Every existing check would need a new test of the site, and one that was missed would fail open. Every site would have to reissue its certificates |
| Peers' authorities in `ca.crt` | The same failure, at once: `ca.crt` is what makes a node one's own |
| A file with each peer's authority | It works, but is one more file for each host, which reload and the config's digest would not see |
| **A pin in the config** | Chosen. Enrolment already had pins. A node sends its site's authorities after its chain, and the far end keeps those that match |

So the old TLS configs did not change at all, and know nothing of peers. Only two new ports use the new ones, and a firewall can tell them apart.
A site's name comes from the pin that verified the chain, never from a message. Two peers with one pin are a config error, and a peer with the site's own pin is refused.

Residency rests on areas, which each config states for itself. A typing slip could send an `area` key abroad. So every call says how the caller's config places both sites, and any difference refuses it.

**Expiry.** Calls between leaders check the certificate each time, since they are few. Links between routers check only that the pin is still listed.
Closing a link when the certificate of its handshake expires would move running answers each time that an enrolled router renews. A router whose certificate has really expired is refused
when it next asks where the peer's routers are, within a second, and then retires its links.
That missed the other direction: a receiving router's certificate could expire, and its links went on with no word of it. A link now takes no new request once the certificate of its handshake has expired, and a new one is made beside it.

## Finding the other site's routers

The obvious way was to put their addresses in the grant, and so in the plan. But a plan goes to every gate five times a second, and seven peers of 40 routers are over 5 KB.
Instead each router asks the peer's leader once a second. It also learns of its own bad certificate that way, in words, which a failed link would not give it.
Only the leader knows the routers, so a caller that has lost it asks all the controllers at once. Asking in turn would spend a timeout on each silent one, out of a lease of 4 s.

A router links to four of a peer's routers, by rendezvous hashing. With one, each restart there would take the site out of use. With all, two sites would have 1,600 links each way, each pinged ten times a second. I did not measure other counts.
A link that is no longer wanted stays open until its answers end, unless trust has gone. So editing a peer's entry moves no answer.

## One round trip

Treating a remote router as a gate needed almost no new code, but a proposal and then a commit are two round trips, and the goal is one plus 10 ms. So a forward is both.
The price is that a forward with no reply may have started, and can no longer be refused.

In `demo --sites 3`, with 50 ms between sites, I summed each request's time from its client to its engine and from its engine's end to its client. It includes the engines' own 50 ms between chunks.

| From the call on | Requests | Median | p90 | p99 |
|---|---|---|---|---|
| At home | 373 | 25.4 ms | 45.3 | 51.8 |
| Sent away, less 50 ms | 1,218 | 30.3 ms | 50.0 | 55.8 |

That is 4 to 5 ms more, of which about 1 is the test's proxy. It is one run. A body over 1 MiB needs more round trips, as does any large one while TCP's window is still small, which loopback does not show.
A stream's window toward the first router is 32 KiB, which would have made a whole answer of 4 MB take 130 round trips. It is widened at once for requests that do not stream.

## Large prompts over a long path

A proxy that delays bytes ends TCP at each side, so it hides the congestion window. `BenchmarkSentAway` delays the packets themselves, by 70 ms there and back.
The link's own window was no trouble: it is 1 MiB toward the receiver. TCP's was. Links stand idle until a call, so each began the cut with a window of ten packets.

These are the milliseconds that a first token took beyond the round trip, against the same request at home: for the first request, and then the median. Prompts are Go source, a second apart.
The first and last rows are three alternating runs of 15 requests. The middle two are one run of 10, with padding to 512 KiB.

| | 40 KB, Reno | 400 KB, Reno | 40 KB, BBR | 400 KB, BBR |
|---|---|---|---|---|
| Neither | 134 to 142; 2 | 347 to 364; 3 to 5 | 106 to 326; 26 to 27 | 325 to 601; 30 to 31 |
| Bodies over 8 KiB compressed with zstd | 75; 3 | 218; 7 | 26; 24 | 207; 38 |
| A new link padded, twice as much each time | 3; 3 | 8; 5 | 5; 4 | 32; 28 |
| **Both, padded up to 1 MiB** | 3; 3 | 9 to 16; 7 to 8 | 2 to 3; 2 to 3 | 10 to 20; 10 |

A prompt of 2 KB took 2 ms throughout. Compression costs about 3 ms at 400 KB where the window is already open. It is kept because BBR paces a burst by the largest that it has seen, so only a smaller body helps there.
Padding costs 2 MiB for each new link. It stops if a step is slow to arrive, since requests wait behind it.

With 50 small requests a second beside them, the 400 KB medians were 7 to 8 ms under Reno, and 10 to 12 under BBR. There the first took 230 to 239 ms in all three runs.
That fits the 200 ms for which BBR nearly stops, every 10 s, to measure its path, but I did not confirm it. CUBIC, the default of most hosts, could not be selected on the test machine.

Bodies have since gone to S2, and padding to 2 MiB: [the gains](speed-through-every-interface.md#a-prompt-at-a-peer).

A token took 78 bytes with TCP and IP, both ways. The benchmark's process, which has the clients and engines too, used 99 µs of CPU for a token that was sent away and 77 to 82 for one at home. The difference includes the delaying of packets.

## The gates' link was not compact

I had taken the gates' link to be small because its framing is. But it carries events that are ready for the client, with the answer's id, its model and a mark in each.

| 20 keyed streams of 200 tokens, 40 a second each | Bytes a token, with TLS |
|---|---|
| As gates send them (before "Send a peer's events as deltas, and test forwarding between routers") | 366 |
| As deltas from the stream's last piece | 70 |

Packing and unpacking a piece take 1.2 µs together (`BenchmarkDelta`). I did not build two others. One compressor for the whole link would let one tenant's text change the size of another's,
and one for each stream holds up to 1 MB. Sending bare text would be several times smaller again, but the first router would then have to write events, tool calls and logprobs just as a gate does.
What is left is mostly the mark's hash, and 14 bytes of framing and 22 of TLS for each write. Joining writes across streams would save those last, at a millisecond or two a token.

## What a peer learns of a key

The receiver predicts an answer's length from its key, and places a stranger's as long. Sending the name would tell a peer who a site's customers are. Sending nothing would lose the prediction.
So a key travels as a hash of its secret's hash. A site that has the same key maps that back, and any other learns the lengths under the alias.

## What went wrong

- A router let a new peer link up to 200 ms before its decisions had heard of that peer, and so declined its first requests. Both now come from one reading of the config.
- The receiver passed on any header that a peer called a trace, so a peer could have given its engines an `Authorization`. It now takes only what it would from a client.
- Gates give events ids only for a run with an idempotency key, and a guest has none. Without a flag for that, an answer that was sent away could not have been resumed.
- The first drill of a loss of power failed for 19 late answers. Their keys could not leave, and the real client waited 21 s for the power and then finished them. A made-up error from the drill's own transport did not help, since `resume` sends nothing while its probes fail. Such clients now have a patience of 5 s, and give up as those in virtual time do.
