# A missing interval in a utility's file inflated the mean cut

**Found by** a second check of 0.6.0's operator's tools, on simulated accelerators.

**How it showed.** No reading was over 4 kW under the baseline, and the mean cut was 7.3 kW.

**Cause.** Coverage was taken over whole intervals, and applied to the hold. An interval that the hold barely reached counted as wholly missing.

**Fix.** Coverage counts only the part of each interval that is in the hold.

**Test.** `TestAnIntervalThatTheUtilityLacksCountsOnlyForItsPartOfTheHold`.

**Cost.** None.
