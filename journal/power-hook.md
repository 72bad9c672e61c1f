# The power hook

No figure here is from real hardware. The machines were simulated, and the management controller (BMC) was a mock.

## The problem

A machine that is off cannot wake itself, and Ebbgate's controllers may all be down when a cut ends. Something outside them must know when to switch it on. That something also holds the BMCs' passwords, which can switch off a whole site.
And a leader can be deposed with an order on its way. An order to switch off that arrives after the machine has gone back to work is the worst fault that rest can have.

## Where the times to wake are kept

| Option | Why not, or why |
|---|---|
| The leader runs a script for each change, as Slurm does | Nothing wakes the machines if the controllers are down. Every controller needs the passwords |
| The BMC's or the host's own timer | Redfish has no timer that BMCs are required to have. A real-time clock's alarm is set before the shutdown, and so cannot be renewed or brought forward |
| Routers or other gates wake them | Thousands of nodes would hold the passwords |
| **One service of the operator's, with the times on its disk** | Chosen. It is a single point of failure for waking, but a small one: it has one file and no quorum, and wakes what is due when it starts again |

## The protocol

Two designs were written at once.

| | A verb for each machine (952d610c) | **The whole list in every call** |
|---|---|---|
| A call | `off`, `renew` or `wake`, for some machines | Every rest, with its id and its time to wake |
| Order of calls | Epoch, term and a serial number | The ledger's epoch and revision |
| The leader remembers | Which `off` was acknowledged, since a repeat could stop a machine that had woken | Nothing. A call is a function of the ledger and the time |
| A new leader | Must make an empty call first, to shut out the old one | Just calls |
| A ledger restored from an old copy | Forgotten machines wake only at their time | Machines that are not listed wake at once |
| The hook's disk | Is written for every call, for the serial number | Is written only when something changes |

Both passed a test of random orders, failures and restarts. The second was kept, because the first put state into the leader that a successor lacks.

One part of the first was kept too. Times in a call are lengths, so that the two sides need no common clock, and a call that is delayed by a minute makes them a minute wrong. A revision does not help if the hook has seen no later one.
So a call quotes the hook's own clock from the last reply, and the hook refuses it after 30 s. That costs a new leader one round trip.

The hook replies from what it last read. If it waited for BMCs, one that hangs would make the leader count the whole hook as silent.

## The hook's own decisions

`core/hook` does no I/O. Virtual time runs it on the simulated switches, and `ebbgate redfish-hook` on Redfish.
For drills I weighed a small hook inside the simulated meter. Having the meter speak Redfish took 60 lines, and now every drill on real processes runs the hook that ships, with its disk and its token.

| Case | Rule |
|---|---|
| A wake is ordered during the shutdown | The BMC still reads `On`. The rest is not over until the machine has been read as off and switched on, or 5 minutes have passed |
| The BMC says `Off` too early, and drops the power-on | Wait 10 s, confirm by reading, and repeat |
| The shutdown is ignored, and comes later | The machine is watched for an hour, and switched on if it goes off |
| An operator switches a woken machine off to mend it | The watch ends 2 minutes after it is read as on |
| The disk is full | No shutdown, but wakes go on |
| The file is damaged | Start without it. A hook that refuses to start wakes nobody, and the leader's next call lists every rest |
| The clock goes back across a restart | A wait is never longer than the length that was last asked |

**A wrong guess.** I checked the limit on machines that are off only for those that the hook did not count yet. After a restart it counts every machine that it has not read, so the random test found five off under a limit of four.

## On real processes

The first run of a whole site rested four of eight machines and woke them, with no request lost. Two faults showed that virtual time had not:

- A machine that loads its model has a gate but no engines, and status gave a warning for each engine. Those of a waking machine are now left out.
- With every controller down, a woken gate got the last plan from a router. That plan rested its machine, so it refused all work until a controller came back. I first blamed the router, since my test had also killed the other four gates, and the router then rightly took itself for cut off. The gate's count of refusals showed the cause.

## Not tried

OpenStack's emulator, sushy-tools, was not run. The mock follows DMTF's published mockup and schemas. No real BMC was used, so the times above are assumed.
The hook signs in with each request, and opens no Redfish session. It is not replicated: two hooks would each have to know that the other had shut a machine down.
