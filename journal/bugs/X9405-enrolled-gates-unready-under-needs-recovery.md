# Under `needs_recovery`, enrolled gates served but stayed unready

**Found by** the check of [RA6](RA6-new-router-drops-the-cut.md)'s fix, on real processes.

**How it showed.** Once every node had restarted, each gate said "it is not in the roster" until `recover`. A gate that restarted alone was ready in 4 s, since a router still had a plan to give it.

**Cause.** An enrolled gate is ready only once routers know of it. It went by its seat, which comes only with a plan.

**Fix.** A gate that has had no plan also goes by a router's word that its roster lists the gate as it is. One that no router lists stays unready, so that a rolling update stops there.

**Test.** `TestEnrolledGatesThatStartUnderRestoredControllersBecomeReady`, which was seen to fail without the fix.

**Cost.** None.
