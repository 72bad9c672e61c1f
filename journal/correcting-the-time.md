# A corrected clock corrects the commands

## The problem

After every controller's host has rebooted, with no gate or router left to vouch for the time, the site's time is whatever the wall clocks say. In 0.5.0 all that this time did was final.
Clocks that were ahead ended a cut for good ([D9](bugs/D9-cut-ends-early-after-step-and-reboot.md)). Clocks that were behind were put right only in a narrow case, and only under the same leader ([X4204](bugs/X4204-slow-clock-never-corrected.md)).

A late correction had been built once and undone, because it revived cuts that operators had released, and left samples with false times (X4201 to X4205). Its note listed what another try would need: record releases of commands that look finished, and deal with the rows.

## Options

| Option | Why not, or why |
|---|---|
| Trust the wall clocks, and derive every outcome from them on each read | The simplest, and it deletes the witnesses and `clock.json`. But a bad time server would then end a running cut, which the guarantees rule out. Not built |
| Keep doubting steps, and let any entry with an earlier time take back `completed` | Clocks that boot half an hour behind would bring back a cut that truly ended ten minutes ago. Not built |
| Under a guess, follow every step at once | A site that reboots with true clocks and then meets a wrong step would lose its cut. Not built |
| **Record the guess, and take back only what happened under it** | Built |

## The design

A leader that finds no kept time writes one entry, `Guess`, with the latest time in the record. The true time cannot be earlier than that floor. The state notes which commands were open, and which are given later.
Since the guess is in the ledger, the next leader knows of it. That replaces a flag in one leader's memory, and the search of the record for something that a step passes over.

Three things correct a guess:

- **A node** that has counted on from a plan older than the guess. A node with a later plan only repeats the guess, and is left out.
- **A step forward**, if the guess lay before the floor and the new time does not.
- **A step back** that stays after the floor, and returns time to a command that the supposed outage covered. If such a step is itself wrong, it prolongs a cut by at most the outage.

Any other step is doubted as before, so where clocks disagree the cut is kept and status warns.

The correction is not an entry of its own. Every entry under a guess carries the total correction by which it was timed, and whichever of the entry and the state is behind is brought up to the other.
With a separate entry, one that had been stamped a moment before and recorded a moment after would have ended the cut again. A lock around stamping would have made every command wait for the one before.

On a correction, each act under the guess moves by the step, and each time that an operator named stays. A start or end that then lies in the future is taken back.
A cut whose start is within its five minutes of notice is kept as begun ahead, because a baseline measured just after a cut would be too low.
A release of a command that seems over is recorded, so that command comes back as `released`. It then counts as a change: otherwise nodes would take the new digest for a sign of a restored ledger.

**Samples.** My first plan was to void the rows stored under a wrong time. That would have dropped evidence, which the guarantees forbid. Rewriting them is not possible either, since members move rows to their archives at different moments.
So each row stored under a guess names its frame, the state keeps each frame's correction, and a read dates the rows again.

## Evidence

`TestOnceTheTimeIsCorrectedEachCommandStandsAsIfItHadBeenRight` gives two sites the same random acts. One reboots with a clock that is out by 40 s to 14 hours, either way, and is corrected 400 s later.
On all 2,000 seeds the two agree from then on. On real processes, a cut that clocks 3 hours ahead had ended is back in force both when paused nodes are resumed and when the clocks are put right.
Entries of format 5 replay by their own rules, and ledgers that 0.5.0 wrote open to what 0.5.0 answered.

One wrong guess: a step back was at first followed only for a command that nobody had released. A site whose only cut was released while it seemed over then stayed 3 hours ahead.

## What is left

- While the time is wrong, commands run by it. A wrong clock at a reboot and a true outage leave the same disks.
- Clocks that boot behind by less than the outage's length are not refuted by the record. With no node to tell, their correction looks like a wrong step ahead, and the cut ends late by the error.
- A second reboot replaces the guess, so what the first one ended stays ended.
- Reports that the grid already has cannot be taken back.

The code grew by about 350 lines. The witnesses, `clock.json` and the doubt of steps all stay, because the guarantee about steps needs them.

## The rules in detail, as of 0.6.0

### Clocks

A command's times follow the median of the controllers' clocks. A sudden step of those clocks is ignored for 15 minutes, and for as long as it would skip part of a command, even if all controllers restart. Status warns meanwhile.

If all their hosts reboot, the controllers take the time from the gates and routers, which count on from their last plan. If no node has kept it, a wrong clock cannot be told from a long outage, so commands run by that clock until the time is corrected. Within a day, any of these corrects it at once:

- A node that kept the time is heard.
- The clocks step back, and so return time to a command that the supposed outage had taken it from.
- The clocks started at a time before the ledger's last record, and step past that.

A cut that the wrong time ended is then `active` again, and one that it missed or began is `scheduled`, unless you have released it meanwhile. A command that was given for "now" keeps its length, and samples are dated again. Reports that the grid already has stay as they were sent.
Any other step could be a new error, and is ignored as above. So clocks that start behind by less than the outage's length make a cut end late by that much.

Within a day, a node that kept the time corrects them, and so does a step of the clocks that undoes the supposed outage. A cut that the wrong time ended or missed then stands again. Clocks that start behind by less than the outage's length make a cut end late by that much.
