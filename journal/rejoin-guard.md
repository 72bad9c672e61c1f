# A controller does not trust its own disk

## The problem

Raft assumes that a disk never forgets. A and B commit a command; B is wiped or restored from a backup; A is cut off. B now votes for
C, which never had the command, and it is gone. `TestForgetfulDisk` does this with the guard off, and the command is lost in all three variants.

## Options

| Option | Why not, or why |
|---|---|
| A wiped member joins under a new id, as a non-voter | The usual advice. It needs someone to know that the disk changed, and a restored disk looks like any restart |
| After every start, no vote until caught up from a leader | After a power cut nobody may vote, so no leader comes. Its append replies would also count for a deposed leader |
| **After every start, take a floor from the others** | Chosen. One rule covers the first start, a restart, a wipe and a restore, with no bootstrap flag to leave on by mistake |

Only the last was built.

## The floor

Whatever a member once promised, some other member has on disk: a leader stores an entry before it sends it, and a candidate its term
before it asks for votes. So a starting member asks all the others for their term and last entry, and takes the highest of each. Only
then does it open Raft's port, and it behaves as if it had voted in that term and held that entry:

- its term is raised, so it refuses a deposed leader's appends;
- it gives no vote in that term or an earlier one;
- it gives no vote to a candidate whose log is behind that entry, itself included.

This is weaker than "no vote until caught up" and as safe. The member that has the newest log can always be elected, so a restart of all needs nobody's help.

If some member is silent, a leader can stand in for it by committing a fresh entry without the joiner. Any candidate that the joiner
may have voted for lacks that entry, and can no longer win.

The term rule applies to real votes only. Were pre-votes refused too, a member with the best log and a low term would never raise its term.

## The price

With three controllers, a restart needs both of the others. If one is dead and another restarts, there is no leader until the dead one
is started somewhere, even empty. Chat and a running cut go on meanwhile. Five controllers do not have this limit.

If most disks are empty, the floor could rescue what the survivor has, but would silently drop what it lacks. So the members wait for `ebbgate recover`.

## Evidence

Real members with real files, on fake time. Each schedule has 20 faults: partitions, one-way cuts, crashes, and wiped or restored disks
on a minority. Porcupine checks the history of writes and reads. The seed fixes the faults, but not Raft's own timers.

| | Schedules | Failed |
|---|---|---|
| With the guard | 1,000 | 0 |
| Without it | 200 | 20: a history that is not linearizable in 16, and members that disagree in the rest |

```sh
go test ./internal/control/ledger -run RandomFaults -schedules 1000
go test ./internal/control/ledger -run RandomFaults -schedules 200 -unguarded
```

Passing those was not enough. Taking the guard's checks out one at a time showed that three could go unnoticed: the raised term, the
spent vote, and the fence against members from before a recovery. Each now has a direct test.

## A lead that was no bug

Status once gave no leader with two of three controllers and one of three gates in reach. On real processes that split alone had a leader within 2 s. It has none if one of the two has also restarted, which is this guard at work, and that one's `/readyz` says so.

## The rules in detail, as of 0.6.0

### Another ledger

A ledger begins when all controllers start empty, and again at each recovery. The time of that is its **generation**. Data from 0.4.0 or earlier takes it from its last recovery, or else from its first leader.
A controller whose data is of another generation than the leader's, or with no leader than the latest, is kept out and changes nothing. Its `/readyz` and status say so, with both times.
A recovery that has yet to lead does not count as the latest if another controller has recorded something since, as when `recover` was run on a site that still had its quorum.
The others treat a controller that is kept out as one that lost its disk. Stop it, move its data directory aside, and start it again. If its data is the one that you want, recover from it instead.

### Restored controllers

Controllers that were all restored learn it from nodes: one holds a plan that is later than the leader's, or that was made from a change that the ledger lacks. A router's saved plan counts too.
The leader records that. From then until a recovery, whoever leads refuses every change with `needs_recovery` and sends no plan, and status warns and offers nothing. Nodes keep to their last plan and its schedule.
They cannot learn it if every node has restarted and every router has lost its data directory. A node that is heard late refuses the backup's plans, unless operators have by then made 8 more changes than were lost. So always recover after such a restore.

A controller cannot tell that its disk was wiped or restored, and its vote could then erase an acknowledged command. So after every start it takes no part until it has heard from
**every** other controller, or from a leader that has a majority without it.

So if one of three is down and a second restarts, there is no leader until the first is started again, on any host at its address. Five controllers do not have this problem.
