# Fencing a roster

**Superseded** by [keys-on-a-table](keys-on-a-table.md) and [roster-in-the-ledger](roster-in-the-ledger.md). Fences were removed in 0.6.0.

[Sealing](sealing-answers.md) and [diaries](arbiters-and-diaries.md) left a key with two answers where a split met a change of the gates. Each case had its own guard, and each guard had a hole. All engines here are simulated or mock ones.

## The problem

Routers serve keys with no controller, for as long as they reach most gates. So a leader that has changed the roster cannot know, from silence, that nobody uses the earlier one.
It guessed: from who was silent as a gate joined, from who was draining, and from a registrar's fence that lapsed after 3 minutes.

## The rule

A router uses a roster for 20 s after it was shown to be the latest, in one of two ways:

- A leader's plan names it. A stand-in's does not count.
- The roster lists [this run of the router](runs-and-origins.md), and most of its gates say that they know no later one. A gate that may have forgotten says so only once a leader's word has reached it again.

A change is **fenced** once the earlier roster can be shown so no more: half of its gates know a later one or have stopped, or all of its routers have a later one. The leader learns that from reports, and writes it in the roster.
Only then does the change's time begin. Until that is over, a proof includes the earlier registrars, by a census, which also fences each gate that it asks. So any two proofs meet, and no timer starts on silence.

Deleted: doubted joins and their confirmation, the leader's test for a divided site, the exception for draining gates, the lapse of a registrar's fence, and the digest of a roster's names.

## Options

Only the last was built.

| When most of the earlier gates are silent | |
|---|---|
| Routers stop 20 s after their last plan | The simplest, but an outage of the controllers would refuse every caller's key |
| Wait for half of those gates, always | A site's only gate that crashes and comes back elsewhere would refuse keys for good |
| Take `retire` of a gate as proof that it has stopped | Operators retire what seems dead, and that was one of the bugs |
| **Or wait for every router that could use them** | Gates seal nothing by themselves. The roster must list the routers |

If routers and most gates are silent together, a split cannot be told from their death. Keys are then refused until one side is heard, or an operator retires the routers too. That word can still be wrong, but it is now asked for by name.

A gate that is replaced under its name, or dropped, with no word from it stays in the census at its old address. It is excused once its successor shows its diary, or once every router has reminded the new registrars of its seals, if none has lately restarted or left.

## Wrong guesses

`TestAKeyHasOneAnswerThroughAnyChangesOfTheGates` plays 14 faults over up to half an hour, on 1 to 5 gates: splits, joins, replacements, retirements of live gates, drops, hand-overs, reboots, lost disks, stopped routers and lost controllers. It and its fixed cases found these:

- **A retired router needs no more thought.** Its reminders never come, so the old address must stay in the census.
- **Nor does one that has left the list, or restarted.** The same, in 1 of 400 histories. The roster now says for 3 minutes that a router has forgotten.
- **A roster with the same names has the same registrars.** Not if a gate has moved, or one has come and gone: 1 in 2,000. A registrar now refuses any roster from before the last change.

After that, 3,000 histories had no second answer, and each served keys 160 s after all was mended (`go test ./internal/core/attempt -run AnyChanges -schedules 24000`).
A later check found that four excuses rested on too little: [a retirement, a router's path, the list of routers, and a gate's last word](bugs/X3102-excuses-that-outlived-their-grounds.md).
The test now plays each seed a second time, with recoveries from a backup and with gates that stop and start on both sides of a split. That found [a recovery that fenced too early](bugs/X3101-recovery-and-the-roster.md), in 1 of 1,000 histories.
The test does not wipe the controllers' roster: see [K10](bugs/K10-keys-forgotten-in-a-crash.md).

## What it costs

- One more revision of the roster for each change, and up to three when a router starts or stops. Each router then asks each gate once. With no leader it asks each every 5 s.
- With no leader, callers' keys are refused at a router that was down for 20 s before the leader went, or that missed its last roster, and if half of the gates have rebooted or lost their diaries since.
- If most gates and a router all vanish with no word, and come back elsewhere with no disks, callers' keys are refused until that router's name is retired, and for 140 s more ([X3100](bugs/X3100-keys-wait-for-a-vanished-router.md)). Before, only gates with new names needed an operator.
- A gate that crashes and comes back on another host with no disk, within 3 minutes of a router's restart, counts as retired for 140 s.

New keys that callers choose, refused with a 503:

| Site | Refused | Method |
|---|---|---|
| One rack of ten cut off | 0 | `TestTheShareOfNewKeysThatIsRefusedWhileGatesAreCutOff`: 200 gates, 3,000 keys |
| Two racks of ten | 7.4% | The same |
| A tenth of the gates, in all racks | 2.3% | The same |
| A fifth | 10.4% | The same |
| The first 5 s after a site is ready | 0 of 969 | Real processes, 2 and 6 gates, four clients in a loop |
| Rolling restart of 6 gates | 0 of 1,032; enrolled, 0 of 2,564 | The same |
| Rolling restart of 2 gates | 0 of 333 | The same |
