# Engines that pass their health check and do not serve

All figures are from mock engines.

## The problem

| The engine | 0.5.0 | Now |
|---|---|---|
| Two of six abort each new request as they drain | 18 to 24 of 150 requests failed | None; both are out |
| One of four ends each answer at once | It got about half of all requests, and each client an empty answer | No client got one |
| One adapter of two gives a 500 | The other got 503 for good | It is served |
| Eight SGLang ranks each report all requests | 68 of 250 refused | None |
| A proxy passes streams on in 16 KB blocks | 18 of 30 refused or failed, and a first token took 11.4 s | None, and 2.1 s, as through the proxy alone |

Status named none of them.

## One rule

[The gate's evidence](evidence-about-engines.md) answered "does this engine work?", and any token on any stream said yes. A draining engine works. The question after a request that gave nothing is
"would it serve a new request like this one?", and only a new request can answer that. So a run that gave no output, with an error or as a whole answer, waits for a canary that was sent after it, with its adapter,
and that must give output. If that fails twice, the engine or the adapter is out and the answer moves. If it passes, the error or the empty answer is the request's own.

That also closes a wrong answer that nobody had reported: an answer that moved to an empty engine ended there, short, with `stop`.

| Considered | Why not |
|---|---|
| A case for each symptom: `abort`, `/is_sleeping`, a sleep gauge | Each is one release's habit, and the next symptom is missed |
| Take an engine out when its share of empty answers stands out | Clients get those answers first, and one client's `stop` string could take out sound engines |
| Let a later client's first token stand for the canary | It saves one token's work on a busy engine, and an idle one needs the canary anyway |
| Canaries at intervals | They would keep emptied instances awake, and a cut is made of those |

The cost is one canary's time, two steps, before a client gets a true empty answer or a 500. An idle engine that goes bad is found by its first request, which moves.
A plain 400 is the exception: its client gets it at once, since the account must unlearn a rejected prompt, and bad requests are common. Two in a row ask for a canary.
So an engine that begins to reject everything still costs two requests: three such engines of eight cost 6 of 120, and 50 before. Its canary counts as failed only if it took such a request earlier, since some models want other prompts.
An engine that passes canaries and fails all clients stays in, since one client can cause that; status names it after eight in a row.

## Wrong guesses

- *The old canary only needed to reject `abort`.* vLLM checks the cap before the end token, so at `max_tokens: 1` an empty engine says `length`. The strict canary asks for two.
  The quick one stays at one, since the gate subtracts it from the engine's token count.
- *Every refusal should ask for a canary.* That loads an engine that has just said it is full, and an old test said so. It now takes three refusals with no token between them, and five refused canaries while idle.
- *One adapter can stand for all, once.* Any adapter that works shows how the engine names them, but one that fails shows nothing. The proof tries up to four, and is repeated at doubling intervals.

## Buffers

Behind a buffer the gate took silence for slowness, learned a slowdown that was false, and then refused everything. A warning alone would have left that. The account can already follow a call that is not streamed,
by the profile and the engine's counters, so a buffered stream is treated as one. A buffer shows when the engine has counted 16 tokens for streams that have shown nothing, or a first read has that many.
One stream that begins token by token ends it. An engine with no token count shows only at the first block, and can refuse requests until then.
A probe at start would close that gap, but it adds work to a gate that starts in a cut, and misses a proxy that is reconfigured later.

## Embedding engines

`calibrate` counts steps by the tokens of one decoding request, which an embedding engine rejects. For such an engine it times whole requests of rising size, one at a time, and fits a cost for each request and each token.
It fits no cost for position, since the gate sees a batch as one long prompt and would square its length.

## Proofs in a cut

A gate that started in a cut sent its engine about ten requests at once, and seven such pods made a report's time to 90% 30.8 s for a cut that came in 5.1. Spacing them out would not help, since one request draws
nearly a busy instance's power. They now wait until the plan opens the instance or a router asks it: 0 requests in a cut against 9. While they run, the instance takes only requests that have no other place.
