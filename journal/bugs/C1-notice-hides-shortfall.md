# A cut that shed ahead hid another's shortfall

**Found by** the check of commands and the ledger. All figures are from simulated accelerators.

**How it showed.** 28 kW was shedding 45 s ahead of its start when 27 kW was called for now. From 10 to 14 s that cut was at 61 to 73%, with `shedding` and no shortfall, in status and in its report.

**Cause.** Status judged only the order that bound, whose deadline was still ahead. The record for settlement also kept one shortfall at a time, so of two cuts that were both short, the shallower had none.

**Fix.** Each command in force is judged by its own baseline and deadline. If any is short, status gives that one. A period of the record has a shortfall for each command.

**Tests.** `TestACutThatShedsAheadHidesNoShortfall`, `TestAShortfallBesideADeeperCommandsIsReported`.

**Cost.** `command` in status may now be one that does not bind. A period has a new field, `others`.
