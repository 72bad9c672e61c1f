# Evidence about engines

## The problem

The first gate judged an engine by its requests. One silent stream, or three errors in a row, took the engine out, and the request then did the same to the next.
Real engines are silent and give errors for reasons that belong to one request. On two real llama.cpp servers with one slot each and the tiny model:

| Request | Before | After |
|---|---|---|
| 3,000 tokens that the server withholds, since they match the start of a stop string | 5 runs; an engine taken out 4 times | 1 run; none |
| An image, which this model answers with a 500 | 6 runs; taken out twice; reason lost | 2 runs; none; the server's reason |
| Half an emoji, also a 500 | 6 runs; taken out once; reason lost | 2 runs; none; the server's reason |
| Server stopped with SIGSTOP in mid-answer, five times: the client's longest gap | 1.37 to 1.43 s | 1.41 to 1.57 s (15 times) |

## The decision

An engine is judged on evidence about the engine, and a request on what is left. `core/health` holds the first judgement and `core/run` the second.

No one source is enough. These were weighed from the engines' sources, and not each built:

- **The health endpoint** of a hung vLLM can answer 200, and SGLang's generates a token, which would keep an emptied instance awake.
- **Other streams** say nothing when the silent request is alone, which a packed site makes common on draining instances.
- **Counters** stand still while an idle engine fetches an image, just as when it is frozen. Only vLLM counts tokens as it makes them; llama.cpp has steps and slots.
- **A canary** tells those two apart, but needs a free slot, and costs work.

So they are used in order of cost. Tokens on any stream are free. At a fifth of the allowed silence the counters are read every 0.2 s; at half, a canary goes out.
Counters that moved prove work only as of the scrape *before*, or a frozen engine would gain a whole period. A broken stream waits in a state of its own, `Doubted`,
for a probe and a token that came after the break. That took under 40 ms for both runs of a bad request together.

The bench with its doubling times is gone: an engine is out exactly as long as the evidence stands.

One case has no evidence: an engine that stops altogether while it encodes an image. There the other requests leave at 1.4 s and the image's own stays for 10 s more,
since it would stop the next engine too. The price is that an image request with no token yet, on an engine that is really frozen, waits longer than 3 s.

A lone stream that stalls on a working engine now moves after 10 s, where an otherwise idle engine used to lose it, and be taken out, after 1.4 s.

## Wrong guesses

- *Only a request with tools or hidden output needs an excuse on an engine without a token counter.* The stop string above was a plain request, and the first
  version ran it twice. Steps that no stream shows now count as a reason, while every stream is silent.
- *Unseen tokens excuse any silent stream.* With tool calls always running, a stalled plain stream would have waited 10 minutes. They now excuse it only if no
  other request accounts for them.
- *The account's word is enough to move an answer off a slowed idle engine.* That ended lateness in `slow-engines` (9, 4 and 6 late on three seeds at a tenth), but 12, 7 and 12 answers
  moved after the fault was over: each left before it could correct the estimate. The run's own tokens must now lag too. That leaves none moved needlessly, and 1, 0, 1 and 0 late
  on four seeds, by 0.22 s at most: in one a second prompt delayed the account's measure, and the other had a long prompt to read twice.
- *Broken tool arguments make llama.cpp answer 500.* Not with the tiny model's template, which has no tools. That test was dropped.

## One implementation

The virtual drill used to be told of a pause after 1.4 s, and of a kill at once. It now runs the same state machines, and sends its canaries through the simulated engine.
It ticks an instance only while a tick could matter: under a fault, or when a report finds a withheld answer, a queue or no step. Its gates have no CPU, so they are never strained.

Of 200 random fault schedules at a twenty-fifth of Larkspur, 198 kept every promise just before the change and 196 just after. The three late requests had all waited before any engine had them.
On a later commit, with other changes too, all 200 did, with a longest wait of 2.80 s.

It was not free. `larkspur-peak` at full size, run side by side on a busy 32-core machine, first took 14 to 21% longer, nearly all in cache misses. Giving steady tokens to the account
alone, and to the run only at a tick, and two smaller savings brought that to 7 to 13%. Reusing the reports' memory changed a run's history, because a controller that is
not yet leading keeps them, and was undone. The real gate reads the clock once for a token instead of three times, and takes the same two locks.
Nor did the code shrink: the copy had been small because it knew the answers.

## What a gate asks of each engine

| For | vLLM | SGLang | llama.cpp |
|---|---|---|---|
| Its model, adapters and context, each 5 s | `/v1/models` | The same | The same; the context is one slot's |
| Its health, each second | `/health` | `/ready` | `/health` |
| Its progress, and work that others sent it | `/metrics` | `/metrics` | `/slots` and `/metrics` |
| How its chat template continues a message | `/tokenize` | The same | `/apply-template` |
| Running token counts | `continuous_usage_stats` | The same | `timings_per_token` |

A silence is explained by tokens that the engine counts and no stream shows, by a queue in the engine, or by an image or grammar being prepared. Where the engine counts no tokens,
tools or hidden output explain it too. A request that moved for silence gets twice the time on its next engine.

## The rules in detail, as of 0.6.0

### Whose fault it is

One bad request never takes an engine out of service. After an error or a silence, the gate checks the engine's health, counters and other streams.
If those do not settle it, the gate sends a **canary**, its own request for a token or two. A request that gave no output at all always waits for a canary, with the same adapter.

| The gate sees | The request | The engine |
|---|---|---|
| 400, 413 or 422 before any token | Gets the engine's reason. If it may be too long for this engine's context, a longer one is tried first | Gets a canary after two in a row |
| Another error, from a working engine | Runs once more elsewhere, and then gets the reason | Stays |
| A stream that closes midway with no reason, on a working engine | Moves | Stays |
| An empty answer, from an engine that answers its canary | Gets it | Stays. Status names it after eight in a row |
| A failed health check, or two canaries that fail, are aborted or come back empty | Moves | Is out until it passes one |
| Two failed canaries with an adapter, or an adapter that has left the list | Moves | Loses only that adapter's requests, and is asked again every 5 s |
| Another model or other weights | Moves, with nothing taken from that engine | Is out unless its pool lists that model |
| 429, or 503 while healthy | Goes elsewhere, or is refused | Gets no new work for 0.25 s. It is out if it refuses canaries for 5 s while idle |
| llama.cpp's error for a full KV memory | Moves, unless it ran alone | Gets half as many requests at once, and one more for each eight that it finishes |
| A list of models that takes over 1 s | Waits for it, and moves if it takes 1.5 s more than twice the last | Outside a cut, takes only its cached conversations and requests with no other place |
| Streams that come in blocks of 16 tokens or more | Gets them as they come | Is judged as if its requests were not streamed |
| No sign of work for 0.4 s past the latency target, or 0.1 s with 8 answers streaming | Moves. One that waits on an image gets 10 s more | Is out until it makes a token |
| An engine that is 1.5 times slower than it was, with [no unforeseen work](evidence-about-engines.md#unforeseen-work) | Moves if its first token is overdue, or if it is alone there and would be late | Stays |
| One silent stream, on a working engine | Moves after 10 s, or from 2 s if counters prove that nothing is made for it. A tool call, say, may be silent for 10 minutes | Stays |
| An answer that its engine has evicted for lack of memory | Waits while older answers go on, and then up to 10 minutes, or until eight later requests have had tokens | Stays |

### Unforeseen work

A prompt's length is an estimate until its engine counts it. So time before a first token shows slowness only if the engine's KV gauge says that it has read little.
llama.cpp and SGLang have no such gauge: a prompt there gets the time to read four times its estimate, and leaves for slowness only once it has a token.
Time spent on an image, or beside requests that came around the gate, never shows slowness.

A gate leaves slack for a doubtful prompt to be 16,384 tokens longer than estimated, unless it would then have to refuse a request. A prompt is doubtful if it has an image, is overdue,
or comes from a sender whose prompts are few or vary widely.
