# Status trailed work that no report had shown

**Found by** a record of 0.6.0 under faults, and by the second check of that release. All figures are from simulated accelerators.

## Traffic that returns unheard

**How it showed.** A cut of 48 kW stood at over 80 while traffic was away. The controllers then heard no node, and traffic came back. For 3 s status gave 81 kW for as little as 44.

**Cause.** Only the meter could show the rise, and it is late.

**Fix.** Nodes hold a site to its command and no deeper, so a leader that hears nobody claims at most the cut asked.

**Test.** `TestTrafficThatReturnsUnheardIsNotClaimedAsACut`, which fails without the fix.

**Cost.** A cut that is deeper than asked is understated for that time.

## Gates that start

**How it showed.** On real processes, all four gates of a site came back together in a cut of 22 kW. Status said `holding` at 36 and 29 kW, for a true 20 and 8.

**Cause.** The gates' tests, and the answers that had waited, took 41 kW in 0.75 s. Reports were 0.4 s behind.

**Fix.** For 2 s after a gate ends a silence with an engine down, status claims at most the cut asked. If most gates have, it also takes their idle instances to be about to wake. Doing that for a single gate would make rolling restarts say `short`.

**Test.** `TestStatusAllowsForWhatStartingGatesAreAboutToDraw`, which fails without the fix. On real processes, two restarts had 8 readings that were over a tenth too high. With the fix, three restarts had none.

**Cost.** Status may say `short` for some seconds after most gates start.

## A split in mid-hold (not reproduced)

Once, two readings gave 48 kW for a true 38 to 41 as a controller, a router and a gate were split off. Neither 32 such splits in virtual time nor 5 on real processes had a reading that was a tenth too high, so nothing was changed.
