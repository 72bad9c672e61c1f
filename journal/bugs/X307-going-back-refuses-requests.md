# Going back to an earlier release, as the runbook gave it, refused every request

**Found by** the check of the operator's tools.

**How it showed.** From the restart of the last gate until that of the routers, every request got a 503.

**Cause.** The runbook gave the order of an ordinary restart, with all gates before any router. But routers and gates of two releases may be unable to talk.

**Fix.** It now gives the order of the upgrade: half of the gates, the routers, and then the rest.

**Test.** None in the project, since only the manual changed and a run needs the earlier binary. The check ran that order as its control, and lost nothing.

**Cost.** None.
