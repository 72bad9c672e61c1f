# X4784: one lost diary and one retirement refuse keys

- **Found by:** the record of clients' requests, where nearly all keys were refused for 110 s. The histories of `core/attempt` then showed it.
- **How it showed:** Of 100 new keys, all were refused with three gates, about 50 with four and about 20 with six, until 2 minutes after the loss. Either fault alone refused none, and their order made no difference. A clean leave in place of the retirement did the same with three and four gates.
- **Cause, from reading:** A retired gate leaves no will, so `mayHaveLeftOnlyTo` holds for any gate. The one that lost its diary may thus have been a seal's only holder, and no census is proof. A gate that leaves has the same effect if it names that one as a sole heir.
- **Open:** No fix was tried. The retired gate's own list might stand in for its will, but a mistake there gives a second answer.
- **Test:** `TestKeysAreServedAfterOneGateLosesItsDiaryAndAnotherIsRetired` is expected to fail.
