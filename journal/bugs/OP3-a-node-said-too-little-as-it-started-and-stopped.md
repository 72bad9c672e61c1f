# OP3: a new profile went unnoticed, a second signal lost log rows, and an enrolling router had no probes

**Found by** the checks of 0.6.0's deployment and of its operator's tools.

**How it showed.** After a profile's file was replaced, status asked for no restart. After a second SIGTERM, none of five open requests had a row. A router that waited to enrol refused connections.

**Cause.** Only the config's own text was watched. A router lacked two things that a gate had: a handler for the second signal, and a server that starts before enrolment.

**Fix.** A gate compares its profiles' files with what it started with, and status says if they differ. A second signal ends a router's drain as its timeout does. A router listens first, and gives a 503 that says why until it has enrolled.

**Tests.** `TestAReplacedProfileAsksForARestart` (`cli`) and `TestARouterLogsUntilItEndsAndHasProbesFromItsStart` (`e2e`).
