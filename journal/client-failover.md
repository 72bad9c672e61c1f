# Failing over between routers

## The problem

A client must see a gap of at most 3 s when its router fails. A killed router breaks its connections, which is easy. A paused one does
not, and silence is also what a healthy router gives for as long as a non-streamed answer takes.

## Silence, then a probe

A timeout on silence alone would have to outlast the longest answer. So `resume` uses silence only as a reason to ask: after 0.4 to 0.8 s
of it, it probes the router's `/readyz`, and moves if that gets no answer in 0.8 s. All requests share one probe. The gaps are below.
A wrong verdict costs little, because the repeat attaches to the same answer.

Behind a balancer a probe may reach a healthy router while the stream's own is hung. Streams have heartbeats, so silence ends the
attempt anyway. That took 5 s and then 4, which missed the 3 s, and now takes 1.2 to 1.5. A balancer that picks by fewest connections then prefers the hung router, which everyone has just left,
so a repeat that gets no heartbeat is left too, after 0.9 s. Through real nginx the worst gap was then still 3.08 s, until its health check's timeout went from 1 s to 0.5.
A non-streamed request there waits for the balancer's timeout.

The usual heartbeat, a comment and a blank line, crashes openai-python once any event has had an id. Ours has no blank line, so it becomes
part of the next event. The llama.cpp test pauses an engine to make the Python and Node clients meet one.

## What went wrong

- **A refusal after work had started.** The first version passed on any 429 that came before a stream. In a drill starved of CPU, 107
  requests were committed by a slow router, repeated at another, and refused there. Now a request that may have started waits and tries
  again, and in the end fails instead.
- **Judging "never sent" by the error.** A refused connection seemed proof enough. But net/http itself repeats a request that has an
  `Idempotency-Key` when a reused connection breaks, and reports only the second error. Now any try that got a connection counts.
- **Giving up with an error.** openai-go repeats a request after any transport error, which would run it again under a new key. Now the
  transport gives a 502 with `X-Should-Retry: false`.
- **Failing over to another hung router.** With a quarter of the routers paused, 6 of 200 random fault schedules in virtual time had two
  waits of 1.6 s in a row. Now a failover probes several routers at once, and takes the first that answers.
- **Asking every router.** A 503 might mean that one router is cut off, so the first version tried them all. With the large pool dead, that
  multiplied its traffic by 40, made small requests late and turned 1,854 refusals into failures. Now three routers are enough.

## HTTP/1.0

It ends a response by closing the connection, and the kernel closes a killed process's sockets cleanly. A router sets `SO_LINGER` to 0 on
such a stream, so that its death is a reset; nginx, which has long spoken 1.0 to its upstreams by default, then breaks its own client's
stream. That does not help an HTTP/1.0 client of the proxy, so the shipped configs refuse one.

## The rules as of 0.3.0

| When | `resume` and `connect` |
|---|---|
| A connection breaks, or a stream ends without `[DONE]` | Ask another router for the rest at once |
| A router is quiet, and does not answer `/readyz` either | Do the same within `--notice` (1.5 s), or 0.5 s if the answer has already stalled for 1.2 to 3 s. They stay if other answers still come from it |
| A stream has no heartbeat for 1.2 s, though `/readyz` answers within 0.3 s | Do the same. This is how a hung router behind a balancer shows |
| A router says 503, `answer_interrupted`, or 429 with `Ebbgate-Busy` | Try two more, and then pass the refusal on |
| A router says any other 429 | Pass it on, unless an earlier try may have started work. Then they wait and try again, with `Ebbgate-Repeat` |
| Nothing has worked for `--patience` (30 s), not counting time at a router that sent heartbeats and then failed | End in `answer_failed`, which the official clients do not repeat |

At a failover they probe up to eight routers. One that has failed is avoided until `/readyz` passes. So is one that says `Ebbgate-Distant`, unless most do.

The longest gap in 20 failovers was 0.002 s for a killed router and 1.2 s for a hung one. That was against stand-in routers on loopback, on two cores of a shared AMD EPYC, with
`go test ./resume -run '^$' -bench Failover -benchtime 20x`. A real router adds the time to find the answer's gate.

Anthropic's Python client, 1.4.0, was tried once and is not in the tests.

## The rules in detail, as of 0.6.0

Both give each request that has no `Idempotency-Key` a [private one](../docs/clients.md#private-keys), and [get the rest of its answer](../docs/clients.md#resuming-in-your-own-client) from another router: at once if a connection breaks, and within 1.5 s if a router hangs.
An answer that is not streamed, or has had no event yet, runs again. To keep that work too, send an `Idempotency-Key` of your own, which [needs the controllers](../docs/requests.md#idempotency-keys).
If one router is busy or unavailable, they try two more. When nothing has worked for 30 s, the answer ends in `answer_failed`.
Time that a router spent on the answer does not count. If no instance can take an answer over, two routers each look for one first. A reply over 256 MiB is `answer_failed` too.
On Linux, an upload that is still being acknowledged shows that its router is alive.
A client that keeps stalling for want of CPU cannot judge a router's silence. It gives an answer 5 minutes, and a router ten times its longest stall, with up to 30 s more as that stall grows from 0.25 to 0.5 s.
While its stalls last over a second, it refuses new requests itself, with a 429.
To trust a private certificate authority, set `SSL_CERT_FILE` or `Config.Base`.

`connect` and `resume` work through a balancer. Their probes may reach any router, so there they know a hung one by a stream's missing heartbeats, and move within 3 s.
Heartbeats start with the first event, or after 20 s without one. So a stream that has had none moves after 22 s, and an answer that is not streamed waits for the balancer's timeout. With one address, a request that has had no event is also sent again if no probe is answered for 6 s. Give them the routers themselves if you can.

A client that is short of CPU gives routers longer, and refuses new requests itself while its stalls last over a second.
