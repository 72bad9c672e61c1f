# A ceiling that held nothing back was reported as `RUNNING_CURTAILED`

- **Found by:** the check of clients and connectors.
- **How it showed:** Under a subscription of 5,000 kW, a site of 5 kW said `slack` in status and `RUNNING_CURTAILED` in every report.
- **Cause:** Any command that had started counted.
- **Fix:** A ceiling counts while status shows the site held back. For time before its own, a leader goes by whether the meter came within a fifth of it, and says `ESTIMATED`.
- **Test:** `TestACeilingIsReportedAsCurtailingOnlyWhileItBinds`.
- **Cost:** None.
