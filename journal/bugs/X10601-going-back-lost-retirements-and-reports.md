# The steps for going back lost retirements, and reports of commands from before the upgrade

**Found by** a check of the operator's tools, on real processes.

**How it showed.** After the steps, a retired machine started 37 requests in 8 s. A command that was given on 0.6.0 and completed on 0.7.0 was `missed`, and its report had not been saved.

**Cause.** The steps saved no list of retirements, and reports only of commands that were given since the upgrade. They repeated only commands and cordons, and left relays out.

**Fix.** They save `ebbgate machines` and the report of each command that has been in force since the copies, and repeat every kind of change.

**Test.** The check's case, with the new steps: the saved list named the machine, which started no request once it was retired again, and the saved report had 2 of 2 intervals met. No test in the project runs these steps.

**Cost.** None. The old ledger still calls that command `missed`, since 0.6.0 cannot read the new one.
