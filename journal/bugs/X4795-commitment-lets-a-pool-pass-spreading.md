# X4795: under a commitment, the small pool draws more than spreading would

All figures are from simulated accelerators in virtual time.

- **Found by:** the reference runs: `commitment` at full size, where seed 3 of five missed `padded_baseline`.
- **How it showed:** With no command, the small pool drew 1,311 kW for spreading's 1,295. That is 1.012 times, where 1.01 is allowed. The large pool drew 0.86 times, and the site 0.96. No flexible work moved, and the latency allowances held.
- **It is not new.** The bias was there in ac146f9, whose five seeds at full size stayed under the limit.

| The small pool's power, as a multiple of spreading's | Full size | Over 1.01 | A tenth | Over 1.01 |
|---|---|---|---|---|
| ac146f9 | 0.993 to 1.007 | 0 of 5 | 1.008 to 1.020 | 7 of 8 |
| Now | 1.000 to 1.012 | 1 of 5 | 1.009 to 1.022 | 11 of 12 |
| Now, with no commitment (`larkspur-peak`) | | | 0.995 to 1.003 | 0 of 6 |

- **Cause:** While a commitment saves power (`Readiness.Ease` over 0), the `Lean` loop that holds each pool to spreading's power is off in every pool. But `save` closes the coarsest instances first, so the large pool can give all of the saving. The small pool is then sized by the model alone, which runs high.
- **Tried:** Keeping that loop on for the small pool, in both `Allocator.ready` and `Lanes.Free`, gave 0.998 to 1.007 on 8 seeds at a tenth. That only shows the cause: the offer was not checked, and it was not kept. To stop only the decay of `Lean` changed little (1.008 to 1.028).
- **Fix:** The loop stays on in each pool that gives none of the saving, which is any after the first with instances to spare. Turning it off whenever a pool closed an instance left 1.001 to 1.014, since the small pool makes up for the large one's rounding. On six seeds from 41000 it is now 0.995 to 1.008.
- **Test:** `TestACommitmentKeepsEachPoolWithinThePowerOfSpreading`, which was expected to fail.
- **Cost:** None seen. Those runs offered 125 to 132 kW, and all were firm, with nobody late or refused.
