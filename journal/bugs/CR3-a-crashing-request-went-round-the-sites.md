# CR3: a request that crashes engines went round the sites

- **Found by:** the check of 0.6.0's fleets.
- **How it showed:** One request killed 18 of a fleet's 20 engines in 9 s.
- **Cause:** Each peer counted failures from 0, and the sender counted a peer's whole loss as one.
- **Fix:** `attempt.Harm` travels in the forward and comes back in the guest's end. A guest also goes back after two failures in a row. The same case now costs two engines at each of three peers, and all of them go on serving.
- **Test:** `TestARequestThatCrashesEnginesHasOneLimitInAWholeFleet`.
- **Cost:** Two optional fields between sites. A peer of 0.6.0 still counts from 0. If a link breaks, the failures that its peer had yet to report are not counted.
