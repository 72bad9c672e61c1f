# A restore went unnoticed if no router had a data directory

**Found by** the project's own journal.

**How it showed.** Every controller was restored, and every other node restarted. Only a router's saved plan can then show what was lost, and a router saved none without `--data-dir`.

**Fix.** A router has a data directory by default, as a gate has. It is named for the site's authority and the router, since another site's plan would look like a restore.

**Test.** `TestARouterKeepsItsPlanByDefaultAndApartFromOtherSites`. On real processes, with a cordon lost in that way, status asked for `recover`.

**Cost.** If the routers' disks are lost or restored too, nothing is left that differs from the backup, so no fix is possible.
