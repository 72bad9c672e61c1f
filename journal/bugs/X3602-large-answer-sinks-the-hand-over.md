# X3602: a large answer sank a gate's whole hand-over

**Found by** the record of clients' requests under faults, on real processes.

**How it showed.** Four gates, 5 ms from the routers, had nine keyed replies of 10 MB and 90 small ones. One was restarted with SIGTERM, and logged `passed 0, lost 103` after 2 s. An answer of 142,000 events was never passed on at any distance.

**Cause.** Several limits assumed small answers.
- A bequest reached its router through a window of 32 KiB, and each leg had 1 s.
- One of over 8 MiB at the head of the queue held up all others, seals included.
- The gate gave up after 2 s with nothing passed, even with bequests on their way, and after 15 s in all.
- The link's decoder refused a list of over 131,072 items.

**Fix.** The router widens that stream's window to 1 MiB, and waits for as long as the link lives. An heir gets 1 s, and 1 s more for each MiB. Memos go first, and then answers by size. The gate gives up after 15 s with nothing passed, or after 2 s in which routers have only come straight back, as when the whole site stops. A list may hold any answer's events. Now nothing is lost in either case, nor when two heirs or a router are paused as the gate stops.

**The same mistake elsewhere.** An answer larger than all the room for kept ones pushed out its tenant's others, and then itself. Now only it is dropped.

**Tests.** `TestALargeAnswerIsPassedOnOverASlowPathWithAllOthers` (`serve/router`), `TestAnAnswerOfVeryManyEventsCanBePassedOn` (`serve/gatelink`), and `TestAHandOverEndsEarlyOnlyIfCarriersComeStraightBack` and `TestAnAnswerThatIsTooLargeToKeepPushesOutNoOther` (`serve/gate`).

**Cost.** A gate's stop can take over 15 s, while answers are still being taken.
