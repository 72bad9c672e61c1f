# X2301: one gate's slow disk made another gate's stop lose finished answers

**Found by** a check of a record against every promise.

**How it showed.** One of four gates had a hung disk, and a healthy one was stopped. 183 of its 663 answers were lost when its 15 s ran out.

**Cause.** A router offered each answer's new place to three heirs in turn, and each wrote it to disk before it replied. The slow one cost 1 s for every answer.

**Fix.** Heirs are asked at once, and a carrier goes on 30 ms after the first has taken a memo. An heir waits for its disk only for a seal. All 2,000 repeats were then whole, with a hung disk and with writes of 0.3 s.

**Tests.** `TestASilentHeirHoldsUpNoHandOver` (`serve/router`) and `TestOnlyWhatNeedsAHungDiskWaitsForIt` (`serve/registrar`).

**Cost.** A stopping gate may count a seal as having one heir when it has more. Keys are then refused as in [X705](X705-one-down-one-restarted.md) if that heir dies.
