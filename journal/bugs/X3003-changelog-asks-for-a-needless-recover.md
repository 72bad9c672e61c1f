# X3003: the changelog said that controllers that start empty need `recover`

**Found by** the second check of the fixes to commands.

**How it showed.** Such controllers were healthy and took commands, as recovery.md says. `recover` would have had no data to work on.

**Cause.** The line was written from reasoning about routers' saved plans, and never tried.

**Fix.** It is gone, from the changelog and from [D6's entry](D6-restore-unnoticed-with-no-data-dir.md).

**Test.** None: only documents changed.

**Cost.** None.
