# With no meter, an edit of the site's load was ignored under a ceiling

**Found by** the check of one site's power on 0.6.0.

**How it showed.** 12 kW came on under a ceiling of 78 kW, and was declared in `other_load_kw`. The site drew 83.5 kW while status said `holding` at 71.6.

**Cause.** The floor followed the config only while no command stood, so that an edit could not move a cut.

**Fix.** While no reading is believed, an edit of other load, hosts or cooling moves the floor at once. Each cut's baseline moves with it, so only ceilings and limits feel it. We first took an edit of other load for load that had just come on, which a cut would make up for. `TestAnEditOfTheConfigDoesNotMoveACut` forbids that: an edit may as well correct an old mistake.

**Test.** `TestWithNoMeterAnEditOfTheSiteCountsUnderACeilingAndMovesNoCut`.

**Cost.** None.

**A bug that this fix made,** found by its check: a contract's baseline moved with the edit too, so status said `holding` at 10.4 kW for a true -3.7. A given baseline now follows only a fall. The test is `TestAnEditOfTheSiteNeverAddsToACutFromAContractsBaseline`.
