# Noticing ledgers that already differ

## The problem

[Two leaders of one term](bugs/RA1-two-leaders-in-one-term.md) left different entries under one index and term. [A member that led in mid-copy](bugs/RA2-controller-elects-itself-in-mid-copy.md) could keep a wrong state in its snapshot. Raft sees neither, so after the upgrade a command would exist or not according to who leads.

## Options

| Option | Why not, or why |
|---|---|
| Compare the logs' bytes | It misses what snapshots have absorbed, and would stop a site over two meter samples |
| Compare a hash of the whole state | An old snapshot lacks fields that a replay may fill in, and evidence moves to the archive at different times. A false alarm leaves a sound site with no leader |
| Let the majority win | Each side may hold an acknowledged command |
| **Compare what operators did, at the last entry that both have** | Chosen. It covers commands, their ends, cordons and retirements, and the difference can be told to a person |

Only the last was built. A controller compares once, before it first joins with data of 0.6.0 or earlier. All controllers restart for that upgrade, so the files are mostly at rest. One that finds a difference stays out, and lists it in `/readyz` and its log.
The ledgers of 0.1.0 to 0.6.0 in the test data raise no alarm. Three controllers of the released 0.6.0 were made to differ by a late vote, and then upgraded. Each named the command that only one had.

## What it cannot see

A member whose log ends before another's snapshot has no entry in common with it. It is sent that snapshot, as it would have been under 0.6.0. Samples and rosters are not compared. Nor is the key table, whose records matter for 2 minutes.
