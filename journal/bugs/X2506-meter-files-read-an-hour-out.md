# X2506: some meter files were settled on the wrong hour

**Found by** the check of the operator's tools. The check of that fix found the last two rows (X2807).

**How it showed.** `report --meter-file` exited 0 with another hour's reading.

| File | Cause | Fix |
|---|---|---|
| Ranges such as `07:00-07:59` | They were ranges only if one row began just as another ended, and else a time and its offset | They are ranges if in most rows the second half moves with the first |
| A local and a UTC column, with `--zone UTC` | `--zone` always meant the local column | It means the column whose heading names that zone, if there is one |
| A row for each day, with `--stamps` | The flag was not looked at | Headings that go against it are refused |
| `07:00-08:00` on every day | It was a time and its offset | It could be either, so it is refused, with the way to say which |
| Starts and ends in two zones (refused, not misread) | The end was always the first such column | It is the one in the start's zone |

**Tests.** meterfile `TestRangesThatEndEarlyAreNotOffsets`, `TestAZoneFlagPicksTheColumnThatNamesIt`, `TestADaysColumnsNeverOutrankStamps`, `TestAHeadingNeverOutranksAFlagOrHidesADoubt`, `TestAnEndIsTakenFromTheZoneOfItsStart`.

**Cost.** Daily rows such as `2027-01-15 05:00-06:00` now need a `T`. A start of `07:01` is taken at its word, since a logger may really begin then.
