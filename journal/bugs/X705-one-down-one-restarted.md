# X705: one gate down and one restarted refuses keys for 2 minutes (open)

**Found by** the check of the fixes to keys.

**How it showed.** Of three gates, one was dead and one was restarted with SIGTERM. Every key was refused for 116 s. A router that starts while one gate is down and others are young does the same.

**Cause.** A seal may be at just the silent gate and the restarted one. A router cannot tell a dead gate from one beyond a split, nor a clean restart from a crash.

**Fix.** None: the refusal is kept, and status now warns of it. These were thought through and not built:

- Excuse a gate that refuses connections and that the controllers have lost. A firewall looks the same, and the key would then run again.
- Let a finished hand-over vouch for the next process. With no disk, that cannot show that no other process ran and crashed in between. It is the most promising: such a process can have sealed only after a census, which could tell the other gates of it.
- Drop silent gates from the roster sooner. Both sides of a split would then answer a key after that time, and not after 15 minutes.

**Tests.** `TestKeysAreServedWithOneGateDownAndOneRestarted` (`core/attempt`) is expected to fail.

**Cost.** Keys that callers choose get a 503, and their running answers are interrupted. Retiring the dead gate 2 minutes before the restart avoids it.
