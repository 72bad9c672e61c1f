# Checking release 0.7.0

This check ran Ebbgate's own programs as separate processes on one host. **All accelerators and meters were simulated.**
It recorded what clients, engines and the operator saw, while nodes were killed, paused, cut off and restarted under load.

No client got wrong, repeated or spliced text. No prompt ran in a wrong pool or at a forbidden site. No command was lost, and no cut was overstated.
In the main records, of 45,038 accepted calls, 140 ended in an error. Nine of those are open bugs, and the rest are stated limits.

## The records

These eight are of commit 0e17aeca. Each had about 200 s of load.

| Sites | What was mixed | Calls | Faults |
|---|---|---|---|
| 1 | Every kind of fault, two at a time, with cuts and ceilings | 4,513 | 29 |
| 1 | Lost quorums, splits, and controllers with old or empty disks, in cuts | 10,425 | 17 |
| 1 | Outages of the whole pool, with several clients for most keys | 2,895 | 15 |
| 1 | A surge of four times, while enrolled nodes are stopped, replaced and retired | 3,825 | 6 |
| 1 | One fault at a time, in cuts | 8,430 | 8 |
| 2 | Faults of nodes and links, with fallbacks | 4,707 | 65 |
| 3 | Area calls of 30 to 43 kW, beside faults of nodes and links | 9,878 | 36 |
| 2 | Outages of whole pools, for up to 25 s | 3,436 | 41 |

Each fleet had prefill workers, a gateway's tenants and area calls. 1,433 calls ran at a peer.
Clients used five APIs. Some resumed, hung up, shared a key, or repeated it two minutes later. A proxy marked each run's tokens, so that a splice would show.

Of the 48,109 calls, 44,898 ended whole, 2,084 were refused, and 140 got an error. 520 hung up on purpose, and 74 were invalid on purpose.
The other 393 do not resume, and their router had been killed or stopped.

One more fleet ran on 989b02b5, which adds a departed pool's context to the roster. It had 3,052 calls and 40 faults, with stops of all a site's gates. It is not in the counts below.
It showed no wrong text, forbidden site or overstated cut. Nine repeats failed after all gates had stopped together, which leaves no heir. Two calls gave up after 30 s with no gate in service.
A stray SIGHUP, from outside the test, also ended one router. That failed 73 calls that do not resume.

## The checker can fail

32 breaches were planted, one at a time, in copies of two records of a5af80c9. The checker caught each.
They included a dropped token, a second answer, another tenant's answer, a prompt at a forbidden site, a lost command and an overstated cut.

## The promises

A count is of the calls or readings that were judged.

| Promise | Verdict | Evidence |
|---|---|---|
| Every token comes once and in order, also after a move | Held | 46,014 |
| An accepted request ends whole | **Broken** by X7611 and X9311 | 9 of 45,038. See the next table |
| No answer ends cleanly unless it is whole | Held | 45,431 |
| All clients of a key get the same answer | Held, with one case below | 4,536 |
| A lone client that resumes gets the rest | Held | 745, and 9,160 through `connect` |
| No engine starts a refused request | Held | 1,899 |
| With no fault, an answer runs once, where it started | Held | 13,634 |
| Reasoning, held-back output and `usage` are right | Held | 6,459, 7,850 and 44,036 |
| A request stays in its class's pools, on one model | Held | 32,590 and 45,885 |
| A prompt runs only where its key allows | Held | 4,731. Only engines' records were read |
| Tenants do not share keys, and logs hold no prompts | Held | 210 pairs and 220 files |
| Accepted requests are on time | Held | 30,642. Six were flagged: four were a key's second client or waiting work, and two met a paused worker or pool |
| At most 3 s with no token after one failure | Held | 4,344. 201 waited longer, for up to 26 s: 137 in several faults, a partition or a whole pool's outage, 45 on a cut-off router, and 19 with no quorum |
| A site with room refuses nobody | **Broken** by T3 | Four long prompts were refused. Sixteen others were refused as a whole pool failed or returned, or as half of it drained. Their room was not judged |
| Waiting work starts or is refused by its deadline | Held | 2,995. One was 1 s over, after 1.7 s at a paused router |
| A stop with SIGTERM breaks no answer | Held | 3,182 |
| An acknowledged command lasts, and a refused one is never made | Held | 1,083 commands, in 2,729 lists |
| From 10 s a cut is at 90%, or status says `short` | Held | 1,966, and 385 for areas |
| Status and reports do not overstate a cut | Held | 2,857 readings, 754 of areas' parts, and 115 intervals |
| Status is right to within 10% | **Broken**, nearly always against the cut | `delivered_kw` was too low in 63 of 1,618. `power_kw` was too high in 272 of 17,588, nearly all beside faults |
| A cut within the offer is firm | Held | Only three such cuts were called |
| A cut does not overshoot | **Broken** by X1004 | One of six: 5.3 kW was held at 13 |
| Every release's data opens | Held | See below |
| Larkspur's size, hours of holding, real engines, feeds' ceilings, groups, canaries, Kubernetes, OpenADR, clocks, full disks, restores and a rolling upgrade | Not judged | No record had them |

Lateness was judged only while the cores were at least 8% idle. In these records they were at least 14% idle.

One key got a new answer. Its repeat was sent after 115 s, to a router that was paused until 121 s. So no running router saw it within the 2 minutes. [X9309](bugs/X9309-a-repeat-was-sent-round-until-its-key-lapsed.md) states that limit.

`power_kw` was also 11% too low in nine readings, within one second after all controllers had restarted. No cut was in force.
Nine repeats of moved answers lacked their earlier logprobs, as the docs say.

## Every failed answer

| Count | Cause | Could it have been finished? |
|---|---|---|
| 118 | A repeat came after the gate that kept its finished text was killed. Another client had had the whole answer | No. A second run would be a second answer |
| 2 | The same, after the gate had passed its texts on. The heir is inferred | No |
| 9 | A whole pool was paused for 25 s. Its only peer was in a cut, and so gave no room | Yes, by waiting about 4 s past the limit of 20 s |
| 7 | X7611: a keyed client that does not resume was at a router that was cut off | Yes |
| 2 | X9311: a key's first client came back while every gate was dead, and moved the answer from its shorter text | Yes |
| 1 | Six faults in a row hit one unstreamed answer | Probably, by a seventh run. Six is the limit |
| 1 | `stream_unsafe` output was running at a peer whose link was cut for 20 s | Only by waiting for the link |

## What the check found

Five earlier records, of a5af80c9, showed two bugs. Both need two clients of one key, and neither gives wrong text.

- A waiting client with less text moved the answer after every gate had been silent, so the streaming client failed. That is fixed: 7 of 20 clients failed before, and none on 0e17aeca.
- X9311 is open, and 0.6.0 has it too. It was first shown at a silent peer, but one site is enough. The first client must resume within 3 s, while the answer's gate is dead and the answer has not yet moved. Then 8 of 8 second clients failed, in both runs. None did when the clients sent `Ebbgate-Try`, or when only the engines died.

## Earlier releases' data

A local cluster of each release from 0.1.0 to 0.6.0 took seven commands and a cordon under load, and was stopped. The new release then started on its files. That was done with 0e17aeca, and again with 989b02b5.
Each time it had the same commands, cordons, meter samples and settlement figures, but for one mean that differed by 1 W. It kept the open cut in force, and served a request.
The ledgers were short, so snapshots were not tried.

## The quick start

The README's commands ran as typed, in a fresh clone of 4d77470a, whose Go code is that of 0e17aeca. The README's test command passed on two cores of a busy host in 67 minutes, in a fresh clone of de656e44.

| Command | Result |
|---|---|
| `demo` | Passed in 146 s. All 2,991 requests were whole and on time. A cut of 12 kW reached 90% in 3.4 s. It was called not steady, for a peak of 15.8 kW |
| `demo --sites 3` | Passed in 146 s. All 8,826 requests were whole and on time |
| From `go install` to `kill` | Worked. 5.5 kW was on offer, and a cut of 5 kW was delivered in 4.8 s |
