# After a handover was lost, two healthy controllers elected nobody

- **Found by:** the check of the operator's tools.
- **How it showed:** A hung leader handed over to a member whose log was one entry behind the third's. Every command then got `no_leader` for as long as we watched, even with the hung one paused.
- **Cause:** Raft lets such a candidate take the old leader's heartbeats while it writes its term, and so name that leader again. Only a follower ever forgets a leader. The candidate could not win, and refused every pre-vote since it had a leader.
- **Fix:** A candidate that names a leader is made to forget it, within 0.2 s, by a heartbeat from nobody. Refusing the old heartbeats was rejected: one may already be in Raft's hands, and a handover that is called off would leave the member deaf.
- **Test:** `TestASuccessorThatLosesItsElectionLetsAnotherWin`.
- **Cost:** None known.
