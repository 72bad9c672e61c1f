# Nodes stayed with a stand-in though another controller led

- **Found by:** the check of the operator's tools, and the reading of the journal's leads.
- **How it showed:** Three controllers lost each other, and one stood in. The other two then met and elected a leader, which every node could reach. It had no gate for as long as we watched, and a cut of 7 kW that it acknowledged delivered nothing. With slow disks, cutting off the leader alone could do the same.
- **Cause:** A node left a hub that fed it only for plans of a later epoch. A leader that hears no node in a cut also sends no plan to compare.
- **Fix:** A node leaves a stand-in for any later leader's plans, or for a hub that says that it is elected. A leader that has been shown to be restored does not say so. On real processes every gate had moved within 4 to 7 s, with or without a cut, and no request of 1,668 failed. Gates that reached only the stand-in followed by way of routers.
- **Test:** feed `TestNodesLeaveAStandInForALeaderOfItsOwnEpoch` and `TestNodesLeaveAStandInForALeaderThatWaitsToHearThem`.
- **Cost:** A stand-in's nodes look for a leader only every 5 s or so, so a command in the first seconds after such an election can be that late. Status shows the gates as silent meanwhile.
