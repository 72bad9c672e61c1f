# X2607: a cut that nodes had delivered alone was recorded as `missed`

**Found by** the check of the fixes to commands.

**How it showed.** With every controller down, nodes delivered a scheduled cut to its end. Gates and routers then restarted, and the controllers returned.

**Cause.** A router saved its plan, but not what it had started by it. After a restart it took a cut that was over for one that nobody had delivered.

**Fix.** It saves the plan again, with its starts, whenever it begins a command with no controller. It tells those to the next leader.

**Test.** feed `TestARouterThatRestartsTellsOfACutThatItHadDeliveredAlone`.

**Cost.** One more synced write for each such start. What a router starts by a plan that it took from its disk is not saved again.
