# Status said `holding` while other load had risen

**Found by** the random fault schedules. All figures are from simulated accelerators.

**How it showed.** 13 kW of other load came on 2 s into a cut. Status said `holding` at a true 34.5 of 48 kW, and was 13 kW high for 8 s.

**Cause.** While power falls, a reading above the estimate may only be late, so it was believed and hardly used. In a hold, a rise waited for a second reading.

**Fix.** What the last reading shows over the estimate comes off every claim at once. Steering still waits, since one spike would move flexible work for a minute.
A first version used half the meter's band as the threshold, and fired on ordinary falls. It now also allows 0.4 s of the slope.
A rise of 2% of the site stayed under that threshold, and status was 3 kW high (1040370). So a smaller excess was counted too, once it had lasted about 2 s.
That rule was lost when a cut became three figures, and the test then passed by luck until searches changed. A smaller excess now counts by as much as it passes the meter's usual miss. That was not measured on random schedules.

**Tests.** `TestARiseCountsAgainstACutFromItsFirstReading`, `TestOneSpikeIsNotSteeredBy`, `TestASmallRiseJustBeforeACutIsNotClaimed` and `TestLoadThatComesOnAsPowerFallsIsNotClaimed`.

**Cost.** A spike lowers status for one reading. A meter that is later than `meter_delay_s` makes status low while power falls.

**Still open, and no fix is possible.** Load that comes on in the 2 to 3 s before `holding` is announced has reached no sensor (fault schedules 300375 and 820190).
Until the meter shows it, the run with that load and the run without give Ebbgate the same inputs, so it must say the same in both. Waiting longer only moves that window. `TestHoldingIsNotAnnouncedBeforeTheMeterShowsARise` is expected to fail.

**All the changes to status together,** on 800 schedules from seed 1040001, which were not used in tuning: 54 were dishonest before and 48 after.
Those that claim too much went from 20 to 9, and those that claim too little from 34 to 39.

Announcing a hold only just after a reading would shorten that window by about a quarter. It was not built, since a `holding` that has been said stays wrong for just as long.
