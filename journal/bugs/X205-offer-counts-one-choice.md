# With `n` over 1, the offer was two to three times too high

**Found by** the check of clients and connectors. All figures are from simulated accelerators.

**How it showed.** Under steady requests with `n: 8`, status offered 11.1 kW. A call for that delivered 3.4.

**Cause.** A gate's report had one entry a request, so the planner learned an eighth of the load. Admission counted every sequence, so the work did not fit the instances that the plan kept open.

**Fix.** A report lists each running sequence, and gives the sequences of each request that starts or ends. The forecast multiplies tokens by them. A request still counts once in what spreading would keep busy.
With that alone, 4.2 of 5.3 kW was delivered: an engine with no prefix cache reads the prompt for each choice. So the prompt counts for each too, less the share that the engine has been seen to cache.
The new fields have numbers of their own, so nodes of both releases still read each other. The kinds' learner still sees one answer a request, since eight copies of one length are not eight pieces of evidence.

**Tests.** `TestReportsCountEveryChoice` and `TestTheOfferCountsEveryChoiceOfARequest`.

**Cost.** Every choice is taken to run until its request's longest ends, so the offer errs low where their lengths differ. A report grows by about 4 bytes for each further sequence.

**A very small site.** Its offer was thought to be far too low. On real processes, 8 instances with 2 requests a second of `n: 8` offered 2.1 kW, and the deepest cut gave 1.5 to 3.6. With 16 single requests a second it offered 8.1, and gave 8.5.
So the offer is low because the cut is: a request's choices share one instance, and come in a clump. In the planner's own test site the offer is 94 to 96% of the deepest cut, on 8, 16 and 100 instances.
