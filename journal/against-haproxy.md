# Against HAProxy

## The question

`balance first` with a `maxconn` is the stock way to pack servers so that the rest can rest. If forty HAProxy replicas could shed as well
by switching to it, Ebbgate would not be needed. `bench/power` (kept at `685d1cd1`) runs real replicas on the same simulated engines, traffic and scorer.

## Making it as good as it can be

HAProxy 2.6 cannot change a backend's algorithm while it runs, so each pool has two backends and the command flips a variable in every
replica. It was given what an operator would not have: the run's own traffic, read beforehand.

- **plain:** every replica has the same `maxconn` and the same order of servers. At the command all forty fill the same instance first.
- **tuned:** each replica's `maxconn` follows its share of the traffic, and each lists the instances that will stay busy in its own random order.

N is the sum of the replicas' `maxconn` on a large instance, and 0.8 N on a small one. A tenth of Larkspur, a command of 120 kW, seed 1,
25,002 requests, three runs at a time on one 32-core machine:

| Layout | N | Flexible work | t90 | Cut from 30 s | Would be firm for | Late |
|---|---|---|---|---|---|---|
| plain | 120 | moved | 12.4 s | 160 kW | 90 kW | 348 |
| tuned | 120 | stays | 12.7 s | 151 kW | 100 kW | 1 |
| tuned | 90 | moved | 12.0 s | 173 kW | 100 kW | 0 |
| tuned | 120 | moved | 12.2 s | 178 kW | 96 kW | 0 |
| tuned | 140 | moved | 11.3 s | 185 kW | 102 kW | 0 |
| tuned | 160 | moved | 11.2 s | 188 kW | 107 kW | 24 |

The best with nobody late is the one in [the comparison](#the-comparison-before-010).

## What it shows

Packing harder deepens the cut that is held, but hardly moves t90: under `leastconn` every large instance holds a young answer, and nothing
done after the command can empty it sooner. Ebbgate with `placement: spread` is in the same place, at 10.5 s. The gain comes from what it does
before the command, not from a better way to pack.

HAProxy also cannot aim. It gave 185 kW for a command of 120, and moved every flexible request to do so.

## A wrong start

The first sweep ran while other work had the cores, and every setup had late requests, 47 or more. The load generator reported that it had
been starved too, so the scorer voided those runs. Publishing them would have flattered Ebbgate.

## The comparison, before 0.1.0

Forty HAProxy 2.6.12 replicas go from `leastconn` to `balance first` at the command, on the same engines and traffic: a tenth of Larkspur, one machine, seed 1.
The tuned setup was the best of those tried that had nobody late; it is built from the run's own traffic.

```sh
go run ./bench/power --out out
```

| | Command | t90 | Cut from 30 s | Firm for | Flexible work moved | Late, of 25,002 |
|---|---|---|---|---|---|---|
| Ebbgate | 120 kW | 4.8 s | 121 kW | 120 kW | 0% | 0 |
| Ebbgate | 160 kW | 7.9 s | 163 kW | 160 kW | 44% | 0 |
| HAProxy, tuned | 120 kW | 11.3 s | 185 kW | 102 kW | 100% | 0 |
| HAProxy, all replicas alike | 120 kW | 12.4 s | 160 kW | 90 kW | 100% | 348 |

The Ebbgate rows were run as separate drills of the same scenarios. HAProxy takes no target, so "firm for" is the largest command that its power curve would have met. Its baseline is 1.4% lower than Ebbgate's (654 against 664 kW).
