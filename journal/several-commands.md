# Several commands at once, and ceilings that do not bind

The planner was made for one cut. It got one order, and took any order to mean that the site was being cut. Both are wrong once a utility's ceiling stands for years, or a ramp runs for an hour.
The options below that were not built were judged by reading and by worked cases, not measured. All figures are from simulated accelerators.

## Which command is steered to, and which is reported

| Option | Verdict |
|---|---|
| One order, by final level (0.4.0) | An urgent cut beside a slow ramp was at 26% after 30 s |
| The command that is due binds, and those that shed ahead only bound power through `RampKW` | Not built. That bound has no margin and no deadline, so flexible work would not move for it. Status would also stop saying `shedding` during notice |
| One order by the level now, ramp included | Not enough. A deeper cut that sheds ahead still binds, and hides the other's deadline |
| That order, carrying all the others | Built. Steering takes the least target, each with its own margin. Status is the binding command's unless another is short |

With one cut the list is empty, so steering is as it was.

## When the site counts as held back

| Option | Verdict |
|---|---|
| Mean power within 5% of the ceiling (0.4.0, in the ledger only) | Says nothing of whether anything is held back. A site at 118 kW under 120 lent a baseline of 81 |
| The allocation has fewer instances than normal | Not built. It misses a ceiling that flexible work alone keeps, and one that an idle site cannot meet |
| The normal allocation's forecast, or present power, is over the target | Built, as `allocate.Hold`. It is the test that steering makes anyway, so a surge is caught in the same plan. It lasts 30 s, a baseline's window |

A planner that hears no node keeps steering under a slack ceiling, since it would not see a surge. One with no memory takes a site within a tenth of its ceiling to be held there.

## Whose baseline the next cut gets

A flag for "the window was cut" was the first idea. It fails for a ceiling that was set at 140 kW, ran slack overnight and binds again at 120 the next morning: the window is cut, but 140 describes nothing, and a cut of 10 kW from it would ask for no action.
So entries carry how long the site has been held back, and a ceiling's baseline dies the first time that the site runs free.

That time was first a sum of the planner's steps. Those stop while it hears no node and while nobody leads, so an outage of 30 s would have killed a good baseline. It is now the moment at which the site was last seen free.

The offer had its own rule for its baseline, which is how the two came apart. It now asks the ledger's rule what a cut called now would get (`Order.NextBaselineKW`).

Status first gave a slack ceiling's own figures from recent power too. A drill with a ceiling of 345 kW over 332 and a surge then broke `command_lost` on 3 of 3 seeds, since the baseline of a command had changed.
The scorer was right: status no longer agreed with the report. So only steering and the verdict use recent power, and the offer's baseline has a field of its own.

## Other load

Metering keeps a floor for each command, to count a fall in other load from. One floor for all, the highest, was simpler, and [cut 54 kW for 30](bugs/C2-two-baselines-share-a-floor.md).

## Leads that were no bugs

These were settled by reading.

- A ceiling's `delivered_kw` includes other load that has gone off. It is the baseline less the site's power, as in its report. A cut that keeps its baseline does not count that load.
- With no meter, machines that are retired and switched off count as on while a ceiling stands. Nothing shows that they are off, the error is on the safe side, and status warns of it.
- A follower of 0.4.0 cannot diverge by an entry's `reopened` or `uncounted_kw`. Those come only in entries of format 5, which it refuses.
