# X2506: three kinds of meter file were settled on the wrong hour

**Found by** the check of the operator's tools.

**How it showed.** `report --meter-file` exited 0 with another hour's reading.

| File | Cause | Fix |
|---|---|---|
| Ranges such as `07:00-07:59` | They were ranges only if one row began just as another ended, and else a time and its offset | They are ranges if in most rows the second half moves with the first |
| A local and a UTC column, with `--zone UTC` | `--zone` always meant the local column | It means the column whose heading names that zone, if there is one |
| A row for each day, with `--stamps` | The flag was not looked at | Headings that go against it are refused |

**Tests.** meterfile `TestRangesThatEndEarlyAreNotOffsets`, `TestAZoneFlagPicksTheColumnThatNamesIt`, `TestADaysColumnsNeverOutrankStamps`.

**Cost.** None.
