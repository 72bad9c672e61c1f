# X701: a rolling update of two enrolled gates gave keys a second answer

**Found by** the check of the fixes to keys.

**How it showed.** Each gate was replaced by one with a new name, as soon as the last was ready. In 4 of 5 runs every key then got other text.

**Cause.** A new gate was ready before routers knew of it. The next to stop found no heir, and gave up after two tries. It also left the roster once it had drained, before its hand-over, though a census excuses a gate that has left.

**Fix.** An enrolled gate is ready only once it is in the roster, and leaves only after its hand-over. That goes on trying until nothing has been passed on for 2 s.

**Tests.** `TestAStoppingGateWaitsForAnHeirAndStaysInTheRosterMeanwhile` and `TestAnEnrolledGateIsReadyOnlyOnceItIsInTheRoster` (`serve/router`).

**Cost.** A gate that has keys and no heir takes 2 s longer to stop. While it hands over, `ebbgate machines` gives it one answer.
