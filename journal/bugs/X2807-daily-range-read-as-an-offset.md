# X2807: a meter file with the same range on each day was settled on another day's reading

**Found by** the check of [X2506's fix](X2506-meter-files-read-an-hour-out.md).

**How it showed.** With `07:00-08:00` on three days, `report` exited 0 with 4.73 kW for a true 5.21.

**Cause.** The range's end was read as an offset from UTC, which then outranked `--zone`.

**Fix.** Such a column could be either, so it is refused, with the way to say which.

**Test.** meterfile `TestAHeadingNeverOutranksAFlagOrHidesADoubt`.

**Cost.** Daily rows such as `2027-01-15 05:00-06:00` need a `T`.
