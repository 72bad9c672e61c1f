# With no meter, a pod that left counted as cut

**Found by** the check of 0.6.0's deployment files.

**How it showed.** Two idle pods were stopped under a feed's ceiling of 8.4 kW. The feed drew 9.2 kW, and status said 5.8. In a cut, four gates were retired while another balancer kept their engines busy, and status said `holding` at 4.8 kW for a true 0.3.

**Cause.** There were two.

1. A machine that had left was forgotten if any present gate shared one of its ids. Pods on one host have the same `Hardware`, so its neighbour passed for its successor. One shared accelerator also stood for all of them.
2. A leaver kept the work of its last report. A gate counts too little foreign work for two scrapes after its own answers end, and a retired gate leaves just then.

**Fix.** A present gate takes over exactly the accelerators whose ids it has. By its address or host it may succeed one leaver, of no more accelerators, if it joined after that one was last heard, and they do not both have UUIDs. Of several leavers it is taken for the idlest. If the leader saw neither event, the fleet must have grown by the leaver's size. A leaver's work is at least that of the most foreign requests in its last 30 s.

**Tests.** `TestOnlyAPodThatMayHaveALeaversAcceleratorsTakesItsPlace` and `TestAGateThatHidesForeignWorkAsItLeavesAddsNothingToACut`. The last assertion of `TestAGateThatReturnsUnderANewNameCountsOnceThoughItsOldOneIsStillListed` required this bug, and now requires that both pods count.

**Cost.** A rollout that starts a new pod beside the old one counts the spare accelerators that it used, until the command ends or for a day under a limit. They are on, so that is right, but a cut with no meter is deeper by their idle power.

**A bug that this fix made,** found by its check: a leaver in 0.6.0's memory had its address and host among its ids, so part of it still counted after it returned. Those are now read as what they are. The test is `TestAMachineThatLeftUnderTheLastReleaseCountsOnceWhenItReturns`.
