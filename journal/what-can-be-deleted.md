# What can be deleted

All figures are from simulated accelerators.

## The problem

Go source outside tests was 114,314 lines in 0.5.0, and 137,600 once the fleet, feeds, waiting work, groups and the chart were in. The aim was that deletions would pay for features.
We guessed that several thousand lines were dead, written twice, or part of mechanisms that no promise needs. **That guess was wrong: about 700 were.**

## Where we looked

| Search | Found |
|---|---|
| `deadcode -test ./...` | Two functions, both for tests |
| Every field and declaration that nothing reads or nothing sets, from the type checker | One option, `feed.Options.OnChange`. Nearly all the rest are map keys, decoded fields or tests' hooks |
| Runs of six lines that are the same, or of the same shape | Of the 200 longest pairs, most are in tests. Most of the others are imports and lists of fields |
| Code that names a release before 0.5.0 | Nearly all of it reads stored data, and stays: the bbolt log, old rules for old entries, and OpenADR's earlier ids |
| Leftovers of the registrars, seals and diaries | A few fields and message numbers that 0.5.0's nodes need during an upgrade |
| `ledger`, `keygroup` and `raftgroup` | The two groups already share all of Raft, the log and its repair |
| The harnesses that start processes and send load | Three ways to build the binary and two to reserve a port, which are now one each. `e2e/audit` has its own on purpose: a checker that shared the product's client or scorer would share its faults |

## Deleted

These experiments had answered their questions, and no page of the manual cited them. **All are at `685d1cd1`.**

| What | Its results |
|---|---|
| `bench/power`, with HAProxy's replicas and runtime API in `bench/internal/proxied` | [A cut made with HAProxy](against-haproxy.md). Its `scenario.yaml` also gave [the first figures](measured.md) |
| `bench/calibrated` | [Firm kW with fitted profiles](calibration.md) |
| `bench/starve` | [Starved routers and gates](starvation.md) |
| `bench/controller --crowd`, and its table of plan encodings | [The feed](feed.md). `TestACrowdDoesNotDeposeTheLeader` still sends a crowd |
| `bench/racks --binary` | [0.3.0's losses of a rack](earlier-figures.md) |
| Three patches in `bench/relay`, of 2,881 lines that the count above leaves out | [smux](one-implementation.md), [each trick alone](data-path.md), and [those not taken](waking-up.md) |

## Mechanisms that stay

| Mechanism | Lines, about | Without it |
|---|---|---|
| The stand-in leader | | [Measured before](roster-in-the-ledger.md#what-was-kept-after-measuring): a scheduled cut is firm on no seed |
| Routers' saved plans | 175 | The same entry: 1.6 kW of a cut of 8 |
| Detours of more than one hop | 30 | With `MostHops = 1`, eight of the nine partitions in `TestAMachineThatRoutersReachStaysInThePlan` pass. When every router and half of the gates lose the controllers for 15 s, **71 plans give up on instances** that are serving, against none |
| Renewing a certificate through a detour | 220 | With the detours taken out of the client's ways, `TestAGateOnADetourKeepsItsCertificate` fails: **the certificate expires, at 72 hours**, and the gate stops though routers still reach it |

The design review had found one hop as good as four in four scenarios. Two hops pass all nine partitions, but take the same code as four, so the limit stays.

Renewal is the one real candidate. A partition of three days costs capacity, not a right answer, and status warns from the first failed renewal. But 0.5.0's manual says that a node on a detour renews,
and it would save 0.2% of the source. So it stays.

## What would reach 114,000

Only dropping features or their checks. The growth is where the features are:

| Part | 0.5.0 | Before this pass |
|---|---|---|
| `core` | 27,852 | 36,583 |
| `lab` | 23,493 | 29,468 |
| `control` | 20,008 | 22,962 |
| `serve` | 20,487 | 22,400 |
| `cli` | 3,829 | 4,961 |
| `base` | 7,076 | 6,890 |
| `tools` | 1,397 | 2,112 |
| `bench` | 5,192 | 6,067 |
| `e2e` | 3,306 | 4,087 |

Comments were 7% of the lines, and many were too short to follow. Rewriting them as plain sentences, and splitting files, added about 270 lines. We took that trade, so the pass saved about 400 in all.
