# Why an open set

## The problem

To save power, work must be packed onto fewer instances. Forty routers must do that together, from load figures that are 200 ms old.

## What we tried

Each option is a `--policy` of the virtual-time drill. These figures are from the reference run at a fifth of its size, on one seed, with power multiplied by five.
None of them prepares before the command, so they differ only in how they pack.

| Policy | How it packs | Late | Refused | Firm kW |
|---|---|---|---|---|
| `fullest` | Each router fills the fullest instance that seems to have room | 25% | 0 | 0 |
| `fullest-gated` | The same, but the gate refuses what would not fit | 0 | 0 | 1,215 |
| `slices` | Each router owns some instances, and packs its own | 0 | 0.23% | 0 |
| `share-only` | It does not; it only moves flexible work | 0 | 0 | 0: power *rose* by up to 300 kW |
| `spread` | The controller names an open set, and routers take the better of two at random within it | 0 | 0 | 1,191 |

`fullest` is the herd: every router picks the same few instances. `slices` has no herd, but a busy router runs out of room while a quiet one has plenty, and a router that
misses the command keeps its whole slice awake. Moving flexible work alone wakes idle small instances while the large ones stay busy.

## Decision

The open set. `fullest-gated` sheds as fast, which we had not expected, but it can only cut as deep as possible: asked for 1,200 kW it held about 2,000, and
its routers all offer to the same instance first. With an open set the count of busy instances is one number that the controller sets, so a cut can be sized, and routers need no agreement
beyond the plan. The same mechanism later carried the [lanes](lanes.md), as more roles in the plan.

## What it costs

A plan must reach every gate, five times a second, and a wrong set must not cause refusals. So a closed instance still takes overflow from a router whose plan is current.
