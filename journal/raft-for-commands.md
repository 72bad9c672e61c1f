# Raft for commands, and for nothing else

## The problem

A command must be acknowledged only once it is durable, and must mean the same to every later leader: same baseline, same end.
A plan is made five times a second and is worthless two seconds later. The two have opposite needs.

## The choice

Commands, cordons and the settlement record go through Raft. Plans do not: they carry the ledger's epoch and term, and any node keeps
the newest that it hears of. So a stalled disk or an election delays the next command but never a request, and with no command in
force the log does not grow. Putting plans in the log was not built. It would put a quorum's fsync in the control loop to protect
data that a new leader derives again from one round of reports.

The state machine (`core/command`) is a pure function of entries that carry the leader's time and baseline. The virtual drill runs the same rules.

## The election timeout

A cut has 10 s, and losing the leader may add at most 1.5 s. `TestLeaderLoss` times a fault until a follower acknowledges the next
command. These runs shared a 32-core machine with a load average of 60 to 85. Each row covers the three faults that need an election.

| Timeout | Failovers | Medians | Worst |
|---|---|---|---|
| 1 s, the library's default | 60 | 1.7 to 1.8 s | 2.88 s |
| 0.25 s | 120 | 0.58 to 0.70 s | 1.03 s |
| 0.2 s | 120 | see [the table below](#failover-time) | under 1 s |
| 0.1 s | 60 | 0.25 to 0.27 s | 0.72 s |

The first guess was 0.25 s. Failover takes two to four timeouts, not one: each follower looks at a random 1 to 2 times the timeout, and
with pre-vote *both* must have given up. 0.2 s is the longest tried that stayed under a second. At 0.1 s any stall of that length deposes
a healthy leader; how often that happens was not measured. Handing over on SIGTERM takes about 50 ms at every setting.
Followers [now look as soon as the timeout has passed](changing-leader-at-scale.md#the-election), so the times in this entry are 0.3.0's.

## What the library needed

| Trap | Evidence | Answer |
|---|---|---|
| `VerifyLeader` counts replies to heartbeats sent *before* the call, as a paused leader finds in its sockets | `TestConfirmIgnoresRepliesToEarlierHeartbeats` shows it passing on those alone | The transport notes when each accepted message was sent. A read needs a quorum of later ones |
| Replication backs off for up to 10 s | After outages of 15, 18 and 25 s a follower stayed stale for 7.0, 3.9 and 7.4 s | The transport retries and hides the failures: under 0.5 s |
| It panics if it cannot save a term | Read in its source | That write waits for room. A test limits the size of three real controllers' files |

## What went wrong

- **One clock could end a cut.** Ends are UTC, and the first version trusted the leader's wall clock. In 2 of 200 random fault schedules
  of the virtual drill a skewed leader recorded the command as completed, which is final. Time is now the median of the members'
  clocks, each carried forward on the monotonic clock so that it still counts while its member is down. Drills then stepped
  *all* the clocks, as a bad time server would, and lost the command again. So during a command the leader doubts a step for 15 minutes,
  and followers keep the leader's time, so that a failover does not end the doubt.
- **"The last to start is in force" was the wrong rule.** It needed a special case for a schedule that would weaken a later emergency cut,
  and it let an operator's deeper cut end a grid event for good. Now commands that do not name each other may both be active, and the deepest
  binds. A seeded test checks that no acknowledged command is ever undercut unnamed.
- **The first command at a new site was acknowledged as `scheduled`,** because no machine had reported and there was no baseline. The
  leader now waits up to 1.5 s for one.

## Failover time

From the fault until a follower has acknowledged the next command, whose first plan is sent before that. Three controller processes
on loopback, 40 times each, on a 32-core AMD EPYC virtual machine that was overloaded with other work (load average over 50):

| The leader gets | Least | Median | Most |
|---|---|---|---|
| SIGTERM, and hands over | 29 ms | 49 ms | 65 ms |
| SIGKILL | 0.25 s | 0.49 s | 0.63 s |
| SIGKILL, and comes back with an empty disk | 0.34 s | 0.48 s | 0.80 s |
| SIGSTOP | 0.30 s | 0.42 s | 0.78 s |

```sh
go test ./e2e -run TestLeaderLoss -failovers 40 -v
```

A follower waits 0.2 s for a silent leader, so controllers belong on one site's network. They were not tested across slower links.
