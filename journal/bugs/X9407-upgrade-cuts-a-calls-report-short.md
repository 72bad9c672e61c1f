# After the upgrade, a past call's report ended when one site had opted out

**Found by** the check of the upgrade, on real processes. The fixes to calls' endings made it.

**How it showed.** A site of 0.6.0 released its own part, and the call was released later. Once that site was upgraded, the final report went from 1 of 6 intervals met in 53 s to 2 of 3 in 20 s. If the site had opted out before the start, the call had no report.

**Cause.** 0.6.0 marks such a part as withdrawn, with no time. The part's own end was taken for the call's.

**Fix.** That holds only for a part that another site's word ended, or the same giver's next part.

**Test.** `TestAPartThatItsSiteEndedBeforeFormat7DoesNotEndItsCallThen`, which was seen to fail without the fix.

**Cost.** That site alone does not know when the call ended, so its report needs another site to say.
