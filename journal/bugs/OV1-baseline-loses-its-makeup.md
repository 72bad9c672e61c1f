# After an upgrade or a long outage, other load or a machine that left counted as cut

**Found by** the checks of 0.6.0's operator's tools and of one site's power.

**How it showed.** In a cut, other load went off, or a machine was retired at a site with no meter. The controllers were then upgraded from 0.5.0, or were all down for over 15 minutes. An idle site said `holding` with 3.4 to 4.1 kW for a true 0, and settled four intervals as met. A busy one gave its real cut back.

**Cause.** The ledger had a baseline's total, but its floor and the machines that had left were only in the planner's memory. That was dropped if it was old, dated ahead, or of another release. The next leader took the present floor for the baseline's. A gate that left between the last handover and the next leader's first plan was lost in the same way.

**Fix.** The ledger keeps each baseline's makeup: its floor, its work and the fleet's size. A leader that did not see the command start rebuilds its basis from that, and counts any machines that the fleet lacks as still on. An old memory is no longer dropped, but gives only its floors and the machines that it counted. With neither, only what the present traffic explains counts as cut. [The design](../what-a-baseline-was-made-of.md) has the options.

**Tests.** `TestALeaderThatDidNotSeeACutBeginClaimsOnlyWhatWasCut`, of whose 24 cases 13 fail on 0.6.0, and `TestMachinesThatLeftInACutStillCountAfterALongOutage`. `TestMemoryOutlastsEveryControllerWithItsAge` required an old memory to be dropped, and now requires it to be known as old.

**Cost.** Machines that left unseen count as fully busy, up to the baseline's whole work, so the cut can be deeper by that much. A cut that stands through an upgrade from 0.5.0 is deeper too: 18 kW in place of 12, for 8 asked. Each baseline adds about 150 bytes to the ledger.

**Left.** A command with no makeup and no memory is judged by the traffic, so a rise in traffic since its start can hide as much of a fall in the floor.

**A command that was given again after a recovery** got its first baseline from the nodes, but the floor of the moment at which it came back. So it claimed all 20 kW of other load that had gone off since.
Its makeup is now recorded as `lost`, and it is judged by the traffic too. That also holds if it is given before the nodes have told of it.
Both cases of `TestACommandThatIsGivenAgainAfterARecoveryClaimsOnlyWhatWasCut` fail without this. The cut there runs at 48 kW for 40 asked, and status says so.
