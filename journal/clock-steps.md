# A step of the wall clocks is doubted

## The problem

The site's time was the median of the controllers' clocks, and a step of most of them was doubted only while a command ran. Stepped an hour ahead for 3 s,
they marked a scheduled cut `missed` for good. Evidence is ordered by time, so rows stamped in the future would also have kept out the true ones that followed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Follow at once while no command is open | A command given during the step is stamped with the wrong time, and the evidence of later ones is lost when the clocks return |
| Follow any step that has lasted 15 minutes | Nothing tells a correction from a lasting error. An error would skip a scheduled cut, or shorten a running one |
| **Follow after 15 minutes, and only if the jump covers no part of any command** | A wrong step then harms no command that is recorded, and a right one is only late |

The rule is `command.Clock`, which the ledger and the virtual drill share. A restarted controller takes the time from any other that has it, not only from a leader.
`missed` is no longer final either: a command that a wrong clock passed over still starts if its time comes.

## What it costs

A true correction waits 15 minutes, or for as long as a command is in its way, and status warns of it meanwhile. A command scheduled by the true time is off by the step until then.
At first, a restart of all controllers took the clocks on trust, so a running command could end early. Each now writes down the site's time against its host's boot id and uptime.
That is void after a reboot, when [nodes give the time](bugs/D9-cut-ends-early-after-step-and-reboot.md), if they are heard before the first plan. Correcting it later was built and undone.
It was [built again](correcting-the-time.md) for 0.6.0.
