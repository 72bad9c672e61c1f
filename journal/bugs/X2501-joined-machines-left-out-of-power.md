# With no meter, machines that joined under a command were left out of the site's power

- **Found by:** the check of the operator's tools.
- **How it showed:** Two machines joined two under a ceiling of 32 kW. The simulated site drew 36.5 kW, and status said `holding` at 28.3.
- **Cause:** The floor followed the roster only until a command began or a meter was first heard.
- **Fix:** The floor records the fleet that it covers. While no meter is believed, it rises with that fleet. It falls with it only before any meter and outside a command, since a machine that leaves may stay on. A leader with no memory took such a machine for a cut.
- **Test:** `TestMachinesThatJoinCountOnceInTheSitesPower`, `TestMachinesThatLeaveWithNoMeterDoNotCountTowardACut`.
- **Cost:** With no meter, a machine that was on before it joined counts against a cut, and one that is retired and switched off counts as on until the command ends.
