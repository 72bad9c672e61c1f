# A ceiling is replaced only by name

**The problem.** A site under a utility's ceiling of 36 kW was given a second, of 33 kW for longer. That ended the first, as any deeper and longer command did. When the second was released the site drew 42 kW, and was `healthy`.
The rule suits cuts, which one caller deepens in steps. Ceilings come from different people, who do not know of each other's.

| Option | For | Against |
|---|---|---|
| Print what a command replaced | No change of format | Programs do not read it, and the utility's ceiling is still gone |
| Refuse a second ceiling that names none | Nothing is silent | A hot hall's ceiling would fail when it is needed, until someone finds the other's id |
| The leader sets `alongside` on each ceiling | No change of format | A ceiling from before the upgrade stays unprotected. `alongside` also keeps an ended command's release running, which slows a schedule of rising ceilings. A repeat would differ from its stored request |
| **Both stay in force, by a rule of the ledger** | Right for every caller, and for ceilings that already stand | Format 8, so controllers upgrade together. A program that stepped a ceiling down unnamed now leaves the old steps in force until they end |

**Which rule applies.** A scheduled command starts when time passes, in whatever entry comes next, and on nodes that have no ledger at all. A rule chosen by that entry's format would have had to reach five such paths.
So each command keeps the format that recorded it, and two commands follow the new rule if either is of format 8. Old entries then replay as they did, and a utility's ceiling from 0.7.0 is safe from the first new command on.

An entry had four flags for its age, and this would have been the fifth. They are now one number, and `command/format.go` lists what each format changed.

**Areas.** A second ceiling for an area is still divided from the first one's parts. Each site keeps the lower of its two parts, so two unrelated divisions would together cut deeper than either asks.
