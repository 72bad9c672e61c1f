# Gates with no accelerator ids that overlap in a rollout count twice under a ceiling (open)

**Found by** reading [X8409](X8409-roster-changes-just-before-a-command.md)'s fix, and then in a test of the planner. All figures are from simulated accelerators.

**How it shows.** With no meter, a new gate starts on a host before the old one stops, and they have no ids in common. A ceiling that comes within 15 minutes allows for both: 0.49 kW more for one idle instance. So the site is held lower than it need be, and status errs low. A gate that starts after the old one has stopped counts once.

**Cause.** Gates that ran side by side are taken to have had different accelerators.

**Tried, and undone.** A gate that started up to a minute before another on its host stopped was taken for its successor. The code is in the commit "Try taking a gate that started beside a leaver for its successor".
That passed this test. But `TestOnlyAPodThatMayHaveALeaversAcceleratorsTakesItsPlace` then had power 0.49 kW too low, since a neighbour with accelerators of its own gives the very same reports. No rule can be right for both, and a ceiling that is passed unseen is the worse error. A meter, `gpus` or `accelerator_ids` tells them apart.

**Test.** `TestGatesThatWereReplacedJustBeforeACeilingCountOnce`, expected to fail.
