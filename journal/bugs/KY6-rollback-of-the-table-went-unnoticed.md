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

**What is still open.**

- If the controllers' memory is restored and no router that saw the answers survives, no node that talks to the table knows of them. If every node and its clock is restored, the site is exactly as it was at the snapshot, when it had to serve, so no fix is possible. If only the controllers are, a new router's clock would show the jump. That was not built, since a router whose clock is merely ahead looks the same. This case has not been run on virtual machines.
- Routers of 0.5.0 do not use the table, so nothing here reaches one that runs on beyond a split in an upgrade. Nor does 0.5.0 read the table after a return, though the repeats in that run got their first answers or a 503.

**Tests.** `TestARouterBehindAFirewallThatRefusesDoesNotVouch` failed before the fix. The others are `TestARouterVouchesOnlyIfMostHostsKnowTheirDisksToBeIntact` and `TestALeaderThatHasLostItsOwnAnswersCloses`. `TestARollbackOfMemoryIsNoticedWithNoSurvivingRouter` is expected to fail.

**Cost.** Two small writes to memory for each append, and [X7510](X7510-keys-refused-after-controllers-reboot.md).
