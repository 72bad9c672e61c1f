# X4805: a cut whose command was retired was reported as `RUNNING_NORMAL`

- **Found by:** the last check of the grid.
- **How it showed:** An event asked for one report at its end. Another's revisions recorded 2,000 commands meanwhile. The first interval's cut was reported as none, with no baseline.
- **Cause:** Retired commands were recalled only for intervals that were still to run.
- **Fix:** Once the ledger's state is full, each poll also recalls those of the past week's intervals, for events that ask for reports.
- **Test:** `TestAReportKnowsOfACutWhoseCommandIsRetired`.
- **Cost:** One more look at the ledger's index for each such interval, in each poll.
- **Left:** Commands are found by id, so one is still missed if its interval has been edited since, or is over a week old, or if it is retired within one poll of its report. So is one of another event, for an event that only asks for reports.
  The ledger has no index of retired commands by time. `TestAReportKnowsOfARetiredCutWhoseIntervalWasEditedSince` is expected to fail.
- **Fix, in 0.6.0:** Each archived block of commands has the span of its commands, made when the archive is read. A report asks for the retired commands of its own times, when it is composed. The recall of the past week at each poll is gone, and with it the delay of [X5201](X5201-new-leader-unpacked-a-block-for-each-interval.md). If a block cannot be read, the report says `MISSING`.
