# X3107: a router with an old disk seals beyond a split (partly fixed)

**Found by** the second check of the fencing of rosters.

**How it showed.** Two of three gates were cut off, and three joined. A router learned of that, and then started on the far side from an earlier copy of its directory. From 150 s, 41 of 48 keys got two answers.

**Cause.** The change was [fenced](../fencing-rosters.md) because every router had a later roster. An old `roster.bin` undoes that.

**Fix.** A full or slow disk could do the same with no copy, so a router now counts only for the roster that it has saved.

A restored or cloned directory remains. Beyond the split it is just like that of a router which was down all along, and which must go on with no controller.
The only cure is to give up fencing by routers. A site's only gate that crashes and comes back elsewhere would then refuse keys for good.

**Tests.** `TestAChangeIsNotFencedByARosterThatARouterCannotSave` and `TestARouterReportsTheRosterOnItsDisk` (`control/feed`). `TestARouterThatStartsFromAnOldCopyOfItsDirectorySealsNothingBeyondASplit` is expected to fail.

**Cost.** While a router cannot write to its disk, only half of the earlier gates can fence a change.
