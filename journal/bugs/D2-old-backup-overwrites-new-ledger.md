# One old backup overwrote the other controllers

**Found by** the operator's check.

**How it showed.** A site lost all its data and started empty. Later one controller was restored from a backup of the earlier ledger. It won an election, the cut in force vanished, and a cancelled one came back.

**Cause.** Only a recovery raised the generation, so both ledgers had generation 0 and passed for one history. The older had the higher term.

**Fix.** A ledger takes a generation at birth: the first member picks the time, once all have answered that they have none. A member of another generation than the leader's, or with no leader than the latest, is kept out.
Older data needs no new entry to gain one, since its members already share a time of birth: the last recovery, or else the first epoch. So each works it out alone, in any order of upgrades, and so does a backup that is restored years later.
The generation travels under a new name. Under the old one, a controller of 0.4.0 that restarted in mid-upgrade would have told its operator to move its own, sound data aside.

**Test.** `TestABackupOfAnEarlierLedgerIsKeptOut` and `release_test.go` in `control/ledger`.

**Cost.** The controller that is kept out needs a person to empty its directory. It does not do so itself, since its data may be the only copy of what is wanted.
