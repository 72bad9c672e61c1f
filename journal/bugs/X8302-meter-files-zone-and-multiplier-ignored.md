# A meter file's `Zone`, `Offset` or `Multiplier` column was ignored

**Found by** reading, and then a test.

**How it showed.** A file whose rows said `America/New_York` was read in the zone of `--zone America/Chicago`, an hour out. Readings of 8 beside a multiplier of 40 were taken as 8 kW.

**Cause.** Only headings such as `Time zone` were known to give a zone, and none to scale a reading.

**Fix.** A column headed `Zone` or `Offset` gives the zone if its first cell plainly is one. A market's zone, such as `WEST` or `4`, is still passed over. So is a `Solar Offset`. A multiplier, meter constant or CT ratio other than 1 is refused unless `--unit` is given, since some exports have applied it and some have not.

**Test.** `TestNoColumnThatChangesTheReadingsIsIgnored`, which was seen to fail.

**Cost.** A file whose readings already include its multiplier now needs `--unit`.
