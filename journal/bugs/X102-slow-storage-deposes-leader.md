# Slow storage deposed a leader that was working

**Found by** the check of the core under faults.

**How it showed.** All three disks slowed down together. The leader handed over, and the election never ended.

**Cause.** The leader writes first, so it always found its own slowness before the followers found theirs, and took them for quick.

**Fix.** Before it hands over, it has each follower time a write. It stays unless a quorum answers within 0.2 s.

**Test.** `TestALeaderStaysWhenAllDisksSlowDownTogether` in `control/api`.

**Cost.** A handover waits for one quick write. A slow leader that stays asks again every 2 s.
