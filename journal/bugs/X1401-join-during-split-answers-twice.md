# X1401: a gate that joined during a split let both sides answer a key (open in two cases)

**Found by** the check of arbiters and diaries.

**How it showed.** Two gates of three and a router were cut off, and a gate joined on the other side. After 2 minutes, 26 of 48 keys got two answers.

**Cause.** A change of the roster was guarded for 2 minutes, as if nobody could seal by the old one after it. The far side never heard of it.

**Fix.** A side with at most half of the gates now stops sealing 20 s after its last plan, and a change is guarded for that much longer.
A greater side goes on, so the leader marks a join as doubted while most earlier gates are silent. Its time begins only when they are back or retired.

Two cases remain, and were not run. A split that takes most gates within about a second of a join is not noticed in time. And an operator who retires most gates vouches that they have stopped.

**Tests.** `TestAGateThatJoinsDuringASplitTakesNoSeatWhileTheOtherSideMaySeal` (`core/attempt`) and `TestAJoinIsDoubtedForAsLongAsMostEarlierGatesAreSilent` (`control/feed`). `TestEveryChangeOfTheGatesInASplitIsGuarded` shows the first case that remains, and is expected to fail.

**Cost.** If most gates die, their replacements serve callers' own keys only once the dead are retired or dropped, and 140 s have passed.
