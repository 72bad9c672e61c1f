# Keys and clients across sites

All engines here are simulated or mock ones.

## A caller's key that leaves

A key's record named a gate of its own site, so a request with its caller's own key never left. A provider whose clients all send keys got no fleet.
The record had to stay at the site that was called, and three things that a local gate gives had to survive: a run that a repeat can join with no text, a judge of whether anyone is reading, and the finished text.

| Design | Judgement |
|---|---|
| The peer keeps everything, and repeats attach through it | A finished answer dies with the peer, or waits out a cut link. A peer's gate that stops would have to change the other site's table |
| The peer keeps nothing, and the first router stores the finished text at home | Smallest. But the run dies with its first router, so a resume by `Last-Event-ID` alone fails, and a plain retry runs twice |
| The first router mirrors each token to a gate at home | It has all three, for a second write of every token |
| **The running answer is the peer's, and the finished one comes home** | It has all three, for one copy at the end |

Only the last was built, so the others' faults are reasoned and not measured.

**The claim comes first,** since a forward is its own commit. No gate has been asked by then, so the first router chooses the run's id, and the peer's gate adopts it.
My first sketch claimed a placeholder and moved it to the gate's id after the verdict. The stream would have waited for that second write, and a lost quorum between the two would have needed a state of its own.
With one id, the gate's name is only a hint, which rides on the first `Renew`. The copy's gate rides on `Finish`. The table gained one rule for both, and its exhaustive model still finds no second answer.

**The end costs no extra round trip.** The peer's router fetches the packed answer from its gate, and sends it just ahead of the last piece. An answer over 1 MiB is not copied, and its repeats go through the peer.

**The peer never moves such an answer,** because it cannot move the record. It hands the answer back, which costs a round trip when an engine fails there.

**The peer still sees no key.** Its gates keep all of one site's runs under one private key, which they get from that site's name.

**A reader renews each 5 s,** and not each 60. At home a second client that cannot reach a gate asks the plan whether others can. No plan lists a peer's gates, so it would take a long answer over after 10 s.

The seeded worlds of `core/attempt` gained peers. In 2,000, with up to four clients and six faults each, no key had two answers. 181 of 5,041 clients got an explicit error, against 198 on the same seeds with nothing sent away.
That second figure is from a mistake: the first run's clients lacked `may_run_in`, and only the check that rare paths were reached showed it.

## Clients whose site is down

A client must not send a prompt to a site in order to learn that it may not run there.

| How it learns where it may go | Judgement |
|---|---|
| Its own config | `connect` serves many keys, and would drift from the site's settings |
| The other site refuses | The prompt has arrived by then |
| Only the home site says | A client that starts in the outage could go nowhere |
| **Each site says, in headers, and a fallback is first asked with no prompt** | Both must agree if the home site was ever heard. A key with `area` stays until the home site has named its area |

**Wrong guess: leave only when no router is ready.** In a drill of three real sites, 10 requests that could have left got a 503 in the second after the power came back, since routers were up before one pool's engines. A round of 503s now counts too. A 429 does not, so overload stays where it is.

**Requests with nowhere to go.** Drills used to give such clients a patience of 5 s, and not the default 30, because they outwaited a 20 s outage and were scored late. That tested a client which nobody runs.
The rule is now the client's own. It gives up 3 s after it finds its site down, but only if another site answers. Otherwise the fault may be in its own network, and it keeps its patience.
The price is that such an answer no longer outlasts a restart of every router that takes over 3 s.

In that drill, of 13,524 requests, 490 went on at another site, with a longest gap of 2.3 s. None was late, lost or out of place. 129 were stranded, as many as with the stand-in for DNS that it replaces.
A second run, with the rule on 503s, refused none, but failed on 7 first tokens that were under 0.2 s late. None of those used a fallback. In the 0.6 s after a cut link healed, all three sites and the load generator were slow together, on the three cores that they shared. The cause was not traced.

## The rules in detail, as of 0.6.0

The whole answer is copied home before its end is sent, so later repeats need no peer. The exceptions are answers over 1 MiB, and some with `stream_unsafe`. The peer's gate also keeps the text, for 145 s.
