# A meter that was right was marked `disagrees`

**Found by** a run of `faults/peak-with-faults` at a fiftieth, seeds 17 and 21. All figures are from simulated accelerators.

**How it showed.** Half of the machines died. Status gave 24 kW for a true 34 until the end.

**Cause.** A machine is found to be silent a second after it dies. A reading from within that second had no silent machines to explain it, so it began a jump, and each later reading continued that jump.

**Fix.** A reading is also checked against the machines that were found silent in the 1.5 s after it was taken.

**Test.** `TestAMeterThatShowsDeadMachinesBeforeTheyAreMissedIsBelieved`. Both seeds pass.

**Cost.** None found.
