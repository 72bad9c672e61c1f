# A router with another site's data directory stopped all commands

- **Found by:** the check of the operator's tools.
- **How it showed:** A host went from a younger site to production with the same `--data-dir`. Production took itself for restored, and took no command and sent no plan until `recover`.
- **Cause:** Only the default directory was named for the site. The saved files did not say whose they were.
- **Fix:** At each start a router or relay writes the authorities that it trusts in its directory. If it trusts none of those that it finds there, it first removes the saved plan, roster and runs. A change of authority has a start with both, so it keeps them.
- **Test:** `TestARouterTakesUpOnlyItsOwnSitesFiles`.
- **Cost:** A router that misses the whole of such a change needs a controller at its next start. Files that name no site yet are taken as its own, and so are those of a site with the same authority.
