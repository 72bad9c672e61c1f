# X3905: a router's earlier run holds up the fence (open)

**Found by** the check of the fixes to keys, on real processes. It came with the fix to [X3107](X3107-router-with-an-old-disk.md), and is a case of [X3100](X3100-keys-wait-for-a-vanished-router.md).

**How it shows.** Every node is killed. The gates return on new hosts with no diaries, and the routers with their volumes attached anew. Keys are refused until the routers' names are retired, as status asks.

**Why it is open.** The leader sees just what it would if those routers were clones, and the originals went on beyond a split with the old gates. To take their word would give keys two answers.

**Test.** `TestKeysAreServedAfterARouterAndMostGatesHaveVanished` is expected to fail.
