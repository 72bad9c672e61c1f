# A cut's first interval claimed other load that had gone off

**Found by** random commands on an idle site, on real processes. All figures are from simulated accelerators.

**How it showed.** Reports claimed 2 to 4 kW for a true 0, in a cut's first interval. Those random runs did not repeat. But with 16 kW gone since an earlier command's baseline, three cuts that shared it claimed 0.3, 1.3 and 0.9 kW.

**Cause.** A sample stands until the next, so the last one before a cut covers up to a second of it. Its verdict was made with no command, and so left nothing out. Controllers that die then make that second a larger part of what is metered, and it also vouched for the next 5 s of unjudged samples.

**Fix.** Only a verdict from after the cut was planned counts for it. If its baseline is an earlier command's, the first of those speaks for the samples before it. Doing so for every cut changed the figures of reports that 0.3.0 and 0.4.0 had stored. With none near, the whole fall is unconfirmed. The three cuts now claim 0.0 kW.

**Test.** `TestAVerdictFromBeforeACutClaimsNothingForIt`, which fails without the fix.

**Cost.** A cut that starts with no leader is credited with nothing until about 5 s before its first verdict.
