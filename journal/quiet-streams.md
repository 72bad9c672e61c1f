# Quiet streams on HTTP/2

## The problem

0.7.0 refused new work past 8,300 quiet streams on two cores. Each stream had a goroutine, a write and a question to the kernel twice a second, and net/http searches all of a connection's streams up to three times for each frame. The goal is 50,000.

**A router now holds 50,000 on 1.1 of its two cores.** That is one run, on a busy AMD EPYC host, with stand-in engines that make a token every 10 s:

```sh
taskset -c 2,3 go run ./bench/relay --rounds 1 --machines 4 --threads 2 --gate-threads 1 --relay-cpus 0,1 --run stream/ebbgate/h2 --step 10s --tokens 100 \
  --most-open 50000 --most-conns 300 --measure 15s --sweep 5,5,400,400,400,400,350,300,300,300,250,240,1,1
```

| Streams with no idempotency key | Open | Router's cores | µs a stream, each second | Longest silence, s |
|---|---|---|---|---|
| Two threads | 49,833 | 1.10–1.14 | 22 | 1.5–1.6 |
| One thread | 24,237 | 0.48–0.53 | 21 | 1.2–1.4 |
| 0.7.0, one thread | 8,709 | 0.69 | 79 | 1.3 |

No stream failed. While they were being opened, at most 20 requests a second were refused with two threads. From 38,000 on, up to half of new first tokens took over 1 s, with the gates and the load short of their two cores.
So a silence can pass the promised second, and this run cannot say whether the router or the load was late. Streams with a key beat 1.6 times as often, and were not measured at this size.

## Why each stream still has its own heartbeat

One `PING` for a connection would be 250 times less work. But no client's library shows it to the program, and a proxy does not pass it on. `resume`, and any program that follows the manual, times the silence of its own stream.
The least for 50,000 streams is then 62,500 frames of 11 bytes a second, in about 2,000 writes: under 0.05 cores (assumed). The rest is net/http, where a frame costs a goroutine and two messages.

## What is built

| Change | Why |
|---|---|
| A connection's heartbeats leave in one write (`node.HoldWrites`) | net/http queues frames without searching while a write is under way. So the write is held until all have begun |
| A wheel of beats | A look at every stream ten times a second was 5% of a core at 12,500 |
| Every 0.8 s for a stream with no key, and 0.5 s with one | Only a keyed request can go on at another router. The manual promises one a second |
| No question to the kernel on HTTP/2 | net/http always reads such a connection, and sees its end |
| A round of the scheduler after each 100 heartbeats | A burst of thousands would be taken for an overload |
| A gate stops polling a stream that has been quiet for 1.2 s | It read each socket 20 times a second. That was three quarters of its CPU. Four gates now take 0.6 cores at 50,000 streams |

At 12,500 streams with a token every 4 s, heartbeats that were only grouped by connection took 0.69 cores, of which the searches were a fifth. Holding the write, with the slower beat and a write deadline that moves every 10 s, took 0.46 (`803ff27e`). Those three were not measured apart.

## What failed, or was not built

- **Keeping a connection's streams in step** (`803ff27e`): one that was over halfway to its heartbeat took it early. Each token puts a stream out of step, and it then drags the others along, so all beat early. Streams that are due at the same beat share a write anyway.
- **A write scheduler that lists only ready streams** needs `x/net/http2`'s server, whose schedulers are deprecated and unsupported from Go 1.27.

## What stands in the way

Each token on HTTP/2 still wakes its stream's goroutine, and costs a search of its connection. A collection must scan 50,000 stacks, which probably causes the long silences.
A gate's admission looks at every running request of an engine, so opening these streams on eight engines is slow. No real engine runs so many.
