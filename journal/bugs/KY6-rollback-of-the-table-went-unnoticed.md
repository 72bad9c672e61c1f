# A rollback of the key table went unnoticed

**Found by** reading the journal against the guarantees.

**How it showed.** On separate processes, one router reached a lone controller through a proxy that refused it. Another router answered a key and was killed, the controller's directory was put back, and the first router answered that key again.

**Cause.** A restarted table served once a router vouched for it. A router that is kept from the table sees just what it would if the table were stopped. And a router's count of answers was never compared with the leader that it came from, whose memory a snapshot may have restored.

**Fix.** Each controller keeps a bookmark of its log's end in `/dev/shm`, which a restore of its disk does not touch. A router's word now counts only if most controllers found their logs ending at their bookmarks. A leader also closes for 2 minutes if a router has seen more of its own answers than it has.

| Option | Judgement |
|---|---|
| A router abstains after any silence | Built first, and now deleted. It missed a firewall that refuses, and closed the table after any partition |
| No router vouches | Sound, but every restart of a lone controller would refuse keys, and stall the ends of answers, for 120 s. That restart costs 0.8 s with the bookmark |
| Every recent router must vouch | One that starts behind the firewall is unknown to the rest. To make it wait would refuse keys whenever all routers are replaced |
| **The host's memory** | Sound, and free unless most hosts have lost their memory |

A bookmark was at first named for its directory's whole path. A check moved the data to a copy and back, and the old bookmark then called the old directory intact: 8 keys of 8 got second answers. It is now named for the site and member (`TestAMoveOfTheDataThatIsUndoneIsARollback`), and counts for only 2 minutes after its controller stops. Most controllers would have to move to other hosts and back within that time to deceive it.

**Upgrades and returns** were tried on separate processes, with three controllers, by the documented steps. Keys were repeated after each role's turn. No repeat had a second answer, from 0.6.0 and back, or from 0.5.0 and back.

**Controllers that are restored with their memory** are still vouched for, and no router may have survived to contradict them. But gates survive too, and hold later plans than the restored leader has made. The ledger already took that for a restore, and the table ignored it.
The table now refuses for 2 minutes from then. A new router could claim a key before the first gate has reported. So a gate that has had no plan for 2 to 145 s starts no caller's key for a router whose plan is over a second behind its own.

| Option | Judgement |
|---|---|
| Ask gates for the key's text | A new key would have to ask every gate |
| Gates pass the table's count on to new routers | A new message to every gate, for each answer, or the last answers are missed |
| A new router's clock shows the jump | A router whose clock is merely ahead looks the same |
| **Gates' plans** | Every gate has one already, and proposals name the router's |

`TestARollbackOfMemoryThatAGateHasShownClosesTheTableForAsLongAsARecordLasts`, `TestTheKeyTableHearsOfARestoreThatOnlyAGateHasShown` and `TestAGateStartsNoCallersKeyForARouterWhosePlanIsFromBeforeItsOwn` each failed without their part. No real memory was restored: CRIU 3.17 does not start on the kernel that was at hand.
Under `needs_recovery`, callers' keys are refused for 2 minutes, and again while a controller that has just restarted leads the table.

**What is still open.**

- If every router and gate has restarted or been restored too, the site is as it was at the snapshot, when it had to serve. Only clocks may differ, as they do after a pause, so no fix is possible that does not refuse keys whenever all nodes are replaced.
- If the restored controllers elect a leader before a gate reports, its term outranks the gates' plans. Unless an operator's change was lost too, that looks like any election after a split.
- Before the first report, a key can still run at a peer, or at a gate that has missed under 2 s of plans.
- Routers of 0.5.0 do not use the table, so one that is cut off with most gates in an upgrade goes on answering keys. The hold on keys used to end 2 minutes after it was last heard. It now stands while most gates are unheard, until they are retired or dropped after 15 minutes, which is also what it costs if they are dead (`TestCallersKeysStayHeldWhileAnOldRouterMayBeCutOffWithMostGates`, which failed before). A longer split can still give a second answer. Nor does 0.5.0 read the table after a return, though the repeats in that run got their first answers or a 503.

**Tests.** `TestARouterBehindAFirewallThatRefusesDoesNotVouch` failed before the fix. The others are `TestARouterVouchesOnlyIfMostHostsKnowTheirDisksToBeIntact` and `TestALeaderThatHasLostItsOwnAnswersCloses`. `TestARollbackOfMemoryIsNoticedWithNoSurvivingRouter` is expected to fail.

**Cost.** Two small writes to memory for each append, and [X7510](X7510-keys-refused-after-controllers-reboot.md).
