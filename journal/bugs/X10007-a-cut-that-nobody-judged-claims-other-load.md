# X10007: a report trusted a cut of which no sample was judged (fixed)

- **Found by:** a check of the operator's tools.
- **How it showed:** A scheduled cut passed while no controller led or stood in, and 2.5 kW of other load went off. The idle simulated site's report was final, and claimed 1.7 to 2.2 kW. 0.6.0 does the same.
- **Cause:** [X7007](X7007-report-loses-the-stand-ins-verdicts.md)'s rule spares records from before verdicts were stored. It knew them by having no believed sample and no makeup, which is also true of a command that starts with no leader.
- **Fix:** A vetted command is never spared, since vetting came after verdicts.
- **Test:** `TestACutOfWhichNoSampleWasJudgedClaimsNothing`, seen to fail without the fix.
- **Cost:** A true cut that nobody judged at all is now unconfirmed too, also in a stored record of 0.4.0 or later. The utility's meter can settle it.
