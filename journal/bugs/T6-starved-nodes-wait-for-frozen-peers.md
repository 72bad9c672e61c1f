# T6 (open in part): a node that was short of CPU took 11 to 33 s to leave a frozen peer

**Found by** the project's own tests. The engines are simulated.

**Cause.** Each kind of node had one flat allowance for any shortage of CPU, sized for the worst that [had been seen](../starvation.md).

**Fix.** The allowance now follows evidence.

| Node | Before | Now | It keeps the long allowance if |
|---|---|---|---|
| A gate, for an engine that stops in mid-answer | 11.4 s | 2.2 s | A scrape has taken over 0.25 s in the last 10 s, be it a 404. With no current counter, also if the answer may pause or a prompt is being read |
| A strained router, for a strained gate | 15 s | 2 s, or 8 times the longest silence that a link has lately survived | Another link is quiet too |
| A client with stalls of 0.2 s | 32 s | Ten times its longest stall | Its stalls reach 0.5 s. The 30 s come in from 0.25 s |

A whole drill on one core (`bench/starve/surge.yaml` at 0.03, on real processes) completed 2,144 answers, each in one run, and failed none. Before, it was 2,238 and the same.

**Tests.** `TestAnAnswerLeavesAFrozenEngineInTimeAtAGateThatIsShortOfCPU`, `TestASilentGateIsLeftInTimeWhenItAndItsRouterAreShortOfCPU` and `TestAClientThatStallsBrieflyLeavesAHungRouterInTime`.
Beside each is one for the long allowance. Two older cases required the 15 s and the 32 s for the same inputs, and now require them where the evidence is against haste.

A counter was first required too. A plain stream shows each step as well as one does, so it no longer is. With 40 busy loops on the core of the gates and of engines with no metrics, a hang gave a gap of 2.6 s, where it had given 12.1. With no hang, none of 12 answers moved.
The case that required 11.4 s with no metrics now requires it of a stream with tools.

**Cost.** A starved peer whose first long stall comes with no warning has its answers moved.

**What is left.** An engine whose whole process is stopped looks just like one that is starved. A strained gate still waits 11 s for it (`TestAStrainedGateLeavesAnEngineWhoseWholeProcessIsStoppedInTime`). A strained rack that freezes at once still gets 15 s, since
it looks like a shortage that all share (`TestAFrozenRackIsLeftInTimeWhenItAndItsRouterAreShortOfCPU`).

A node that gets no CPU can relay nothing, and learns of that only afterwards, so what it had accepted is late (`TestARouterThatIsShortOfCPUAcceptsOnlyWhatWillBeOnTime`).
