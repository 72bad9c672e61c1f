# X3901: a restart of a site with join tokens refused keys for 2 minutes

**Found by** the check of the fixes to keys, on real processes. It came with the fix to [K10](K10-keys-forgotten-in-a-crash.md).

**How it showed.** Every node got SIGTERM, and started again under its name, with its directory. Every caller's key got a 503.

**Cause.** A gate that meant to leave counts as new, and that also gave its diary a new [origin](../runs-and-origins.md#gates), though it had lost nothing.

**Fix.** A diary lists the last 32 processes that have handed it on whole. A gate has lost nothing if the one that took its place in the roster is among them.

**Tests.** `TestAMemoryGoesOnUntilSealsMayHaveBeenLost` (`serve/registrar`) and `TestGatesThatMeantToLeaveAndReturnWithTheirDiariesRefuseNoKey` (`core/attempt`).

**Cost.** A young gate's votes carry 17 bytes for each such process.
