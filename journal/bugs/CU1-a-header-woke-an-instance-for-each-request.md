# CU1: a header woke an instance for each request

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** A low-priority key put `Ebbgate-Waited-Ms: 5000` on three small requests a second, and a cut of 23 kW fell to 17, on simulated accelerators.

**Cause.** The router took the whole claim off a new request's time for its first token. With none left, only an empty instance would accept it.

**Fix.** Placement believes at most 0.3 of the class's `first_s`. The rest counts only toward the answer's being late in status. The same case now keeps 25 kW, and so does a claim of 950 ms.
Giving an already late request a new target was the other choice, but a claim just under the target would have passed it.

A check of this fix lost the same 9 kW with requests that also claimed to resume. Those skipped the open lanes, as a moved answer does in a cut, and could claim all but a moment of the recovery gap. Now a resume that nothing bears out asks the open lanes first, and keeps as much time as a new request.

**Tests.** `TestAWaitThatANewRequestClaimsLeavesItTimeForABusyInstance` and `TestAnUnprovenResumeKeepsTimeForABusyInstance` (`core/attempt`).

**Cost.** A request that really spent longer than that being turned away by other routers can miss its first token's target, counted from its first try, by the excess.
