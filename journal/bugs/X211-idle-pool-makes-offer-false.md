# Work that moved to an idle pool woke all of it

**Found by** the check of clients and connectors. All figures are from simulated accelerators.

**How it showed.** With only flexible traffic, status offered 9.9 kW. A call for 5.6 held 3.0, and status promised 6.6.

**Cause.** A pool was kept to its chosen count only if that was under its normal one. A pool that takes in moved work has as many busy as normal, or more, so all its instances were opened. The forecast assumed the chosen count.

**Fix.** A pool that takes moved work is always kept to its count, also when work moves ahead of a command.

**Test.** `TestWorkThatMovesToAnIdlePoolWakesOnlyWhatItNeeds`. The same call is now firm, at 6.5 kW.

**Cost.** The moved answers are packed: 11.7 ms a token for 7.1, against a target of 50.
