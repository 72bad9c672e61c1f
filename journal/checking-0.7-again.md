# Checking release 0.7.0 after its last fixes

This check ran the programs of commit c547392f as separate processes on one host. **All accelerators and meters were simulated.** No client got wrong, repeated or spliced text. No prompt ran in a wrong pool or at a forbidden site. No command was lost, and no cut was overstated. It found one small bug, which 0.6.0 has too.

**The records.** There were five, with new seeds: two of one site, and three of two sites. All had prefill workers, tenants and shared keys. Their 133 faults included 11 stalls of workers' transfers, outages of all controllers in cuts with reports, outages of all a site's routers, and 18 steps that upgraded a fleet from 0.6.0. 1,046 requests ran at a peer, and by the request logs `connect` took 139 to a fallback.
Of 15,146 calls, 13,060 ended whole, 965 were refused, and 37 got an error. 359 hung up on purpose, and 627 were invalid on purpose. The other 98 do not resume, and their router had been killed or stopped. The checker caught each of 33 breaches that were planted in copies of a fleet's record.

**What held,** with the count judged: every token once and in order (14,053), one answer for a key (2,070), a whole answer through `connect` with its own key (3,035), no start of a refused request (859), a class's pools (9,923), a key's sites (7,121), no shared cache salt (4,126), on time with no fault (1,992), no answer broken by SIGTERM (600), acknowledged commands (1,159 lists), 90% or `short` from 10 s (2,364), and no overstated cut (2,851 readings and 46 intervals of reports). Only one cut could be judged for firmness, and it was firm.

| Count | Every error and breach | Cause |
|---|---|---|
| 35 | A repeat came after the gate that kept its finished text was killed. Another client had had the whole answer | A stated limit |
| 1 | A client hung up inside held-back output, and its gate was killed before it returned | A stated limit |
| 1 | A private key's `stream_unsafe` answer ran at a peer, and failed when home's routers woke from a pause | **A new bug.** See below |
| 19 of 1,012 | A wait of over 3 s, and at most 9.6 s. Ten came while all home's routers were stopped or paused, and nine in one-way partitions of 3 s | Stated limits, and T6. Two of the nine could resume, and their waits of 3.1 and 3.4 s were not traced further |
| 7 of 5,254 | A request was late beside a fault. Each was sent while all home's routers were stopped | No router could accept it |
| 3 of 11,876 | A router refused beside room, as it was short of CPU | A stated limit |
| 4 of 140 | A request that makes engines fail ran more than twice: at a peer, and then at home | Stated: a peer's failures move it home |
| 3 of 764 | A repeat of a moved answer lacked its earlier logprobs | A stated limit |
| 9 and 3 | An upgraded controller gave `no_leader` for status, and status was silent for 2.4 to 5 s, while controllers changed their format | The runbook says that none is ready then, but not that status stops |
| 103 of 2,091, and 23 of 7,398 | `delivered_kw` was too low, and `power_kw` too high. All but five were beside faults | Like C5 and an open lead, and always against the cut. They were not traced singly |

**The new bug** is [X10013](bugs/X10013-a-woken-router-gives-up-a-run-at-a-peer.md), which was fixed after this check. A router that has just woken seems to take its peer for down, so it fails the repeat without asking for the healthy run. With pauses of 2.2 s, 8 of 29 such answers failed in two runs, and 13 of 13 on 0.6.0. None of 24 failed when they ran at home.
Two more records, of 7028e4a2, had 6,238 calls, no wrong text and 59 errors. Two were X7611, and 57 were repeats of lost texts, three of them with an inferred heir.

One more record of two sites, of d772aba5 with that fix, had 2,765 calls and 34 faults. It had no wrong text, forbidden site or overstated cut. Of 14 errors, 12 were repeats of lost texts, and two were `stream_unsafe` answers at a peer whose links were down for 8 s.

**Earlier data and the quick start.** The four tests of releases' files and ledgers passed. The binary also started on the stored cluster of each release from 0.1.0 to 0.7.0, served a request, and had the same cordon, count of samples and delivered kWh. In a fresh clone, `go run ./cmd/ebbgate demo` passed in 140 s. All 2,991 requests were whole and on time, and a cut of 12 kW reached 90% in 4.8 s.

**The scripts of earlier bugs** ran on 311e0ee8, before the last repairs of stop strings, JSON mode and `connect`. All 129 of 0.6.0's bugs passed, and 121 of the 125 older ones. The other four fail on 0.6.0 too.

**Not judged:** Larkspur's size, hours of holding, real engines, areas' calls, feeds' ceilings, groups, canaries, Kubernetes, OpenADR, clocks, full disks, restores, going back, and lateness while the cores were under 8% idle. Nor was whether a cut holds through an upgrade, since that record's cut was beyond the offer, and rightly `short`.
