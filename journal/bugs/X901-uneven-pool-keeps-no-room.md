# X901: one engine down removed all room for a machine's loss

**Found by** the check of the fixes to admission and status. X109's fix had made it worse. The engines were simulated.

**How it showed.** On three machines of two engines, with one engine down, all 80 places were filled. After a machine's loss, 32 answers stalled for up to 14.4 s.

**Cause.** No room was kept where it would take over 40% of an instance. A share of two thirds needs exactly 40%, and as a float32 it rounded past that. Any larger share also dropped all room.

**Fix.** Up to 40% is kept whenever no machine is half of the pool (`core/admit/loss.go`). The same run admits 45, and the longest gap is 0.2 s.

**Test.** `TestAnUnevenPoolOfThreeMachinesKeepsAsMuchRoomAsItMay` (`core/admit`).

**Cost.** Such a pool fills to 60%. With a share over two thirds, that room holds only part of the lost answers.
