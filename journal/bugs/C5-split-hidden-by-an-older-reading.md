# In a split, status gave a cut that was not there

**Found by** a drill on 40 machines, and traced in virtual time. All figures are from simulated accelerators.

**How it showed.** 3 s after a tenth of Larkspur was split in half, status gave the cut as 53 kW, and it was 12.

**Cause.** The leader rightly took the other half to wake. The next reading of the meter was 2 s old and showed no rise, and it was put down to the machines that had since fallen silent.

**Fix.** A reading lowers a guess that silent machines draw more only as far as they were silent when it was taken. The same run gives 15 kW.

**Test.** `TestAReadingFromBeforeASplitDoesNotHideTheOtherHalf`.

**Cost.** If the other half does not wake, status is low for 2 s longer.

## Racks that are cut off (open)

With four of twenty racks cut off 3 s into a cut of 100 kW, status is 12 to 16 kW low at 10 s on six of seven seeds, and so is its promise. None is high.
Their gates stop the answers that nobody reads, and they go idle. But the leader hears the same of racks that are paused, or that still have clients, and those draw on. Only the meter tells them apart, about 5 s after they fall silent.
Taking them to drain would overstate the cut in those cases, so status claims the less. `TestStatusIsRightAsRacksAreCutOff` is expected to fail.
