# X9307: answers stopped asking the only peer that could finish them

- **Found by** a check of two sites, on simulated accelerators.
- **How it showed.** Home's pool was cordoned or down, and one router or engine of the peer was killed: 10 of 24 answers failed beside its idle engines. When home's pool died under 24 long prompts, the peer needed over 3 s to read them, and 6 failed. 0.6.0 has the second too.
- **Cause.** A request never went back to a peer under which it had failed, and asked a full one only for 3 s. That suits a home that will have room.
- **Fix.** While its pool is out of service at home, an answer may ask every peer again each half second. It stops after three failed runs there with no token, after a rejection, and at the limit on engines that die under it.
- **Tests.** `TestAnAnswerWhosePoolIsOutOfServiceGoesOnAskingItsPeer` and `TestARequestThatKeepsFailingAtItsOnlyPeerEnds` failed without the fix. On separate processes, none of 24 now fails in either case.
- **Cost.** More declined forwards while a pool is dead.
- **What is left.** A peer that is full for all of the 20 s for which a dead pool is waited for does not prolong that wait, since the client may have a fallback.
