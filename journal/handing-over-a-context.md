# Handing a context from a prefill worker to a decoder

This is about the two legs on real processes. The promise was one whole answer or a refusal, and no blocks left held, whichever leg fails and whenever.

## What vLLM's source says

The usual description is two calls: ask the worker for one token with `do_remote_decode`, and copy the reply's `kv_transfer_params` into the request to the decoder.
I read `nixl_connector.py` and the scheduler of 0.10.2 before writing anything, and pull requests 41269 and 41383 for later releases. Each of these facts changed the design.

| Fact | What follows |
|---|---|
| A worker frees a context when a reader sends it *the reader's own request id* | Both calls carry one `X-Request-Id`, and use one endpoint. The gate's habit of numbering each call would have left every context held for 120 s |
| No HTTP call frees a context | An unwanted one must be fetched by some decoder |
| A read of blocks that were freed succeeds. The worker logs it, and the decoder is not told | Freeing can give a wrong answer, made from another tenant's prompt |
| Fetched blocks enter the decoder's prefix cache under the prompt's hash | One wrong fetch would spoil later requests too |
| The decoder asserts that its prompt has no more blocks than the worker's | Two engines that make different prompts of a request bring the decoder down |
| With `n` over 1, each choice fetches by itself | The first would free the context under the rest |
| An aborted request's blocks are reused at once, even while a fetch is writing to them | A fetch must not be aborted for a client that leaves |
| A decoder counts all that it fetched as cached | Without a correction, a new prompt was reported with 3,058 cached tokens |
| A failed handshake or transfer raises an exception in the engine's loop | A dead worker's contexts must not be released |
| An idle worker reads no notices, and does not update its gauges | A test must make it take a step before it asks whether blocks are held |

## Who talks to whom

These were compared on paper. Only the last was built.

1. **The decoder's gate dials the worker's.** That needs links between gates, 20,000 of them for 100 groups and 200 workers, and lets one gate give work to another.
2. **The router commits to the worker, and then to the decoder.** The body crosses the network twice. But a moved answer's prompt depends on what a gate has proved of its engine, so the two gates could write different prompts.
3. **The router commits to the decoder, whose gate writes both bodies, and the router relays.** The body crosses three times, and there is one author.

I expected the third crossing to show for long prompts. It hardly does. These are milliseconds to a first token on idle simulated engines over loopback, as three alternating runs' medians of 7, 3 and 1 requests:

| Prompt tokens | One engine, directly | Through Ebbgate | Two legs, directly | Through Ebbgate | Unstreamed |
|---|---|---|---|---|---|
| 1,000 | 101.6, 101.3, 101.5 | 104.3, 103.8, 104.1 | 139.8, 139.1, 139.7 | 142.8, 141.6, 142.7 | 176.2, 175.3, 176.7 |
| 8,000 | 628.2, 628.6, 628.2 | 631.3, 630.8, 631.6 | 687.6, 685.6, 687.1 | 690.9, 689.3, 690.9 | 723.9, 725.7, 724.7 |
| 32,000 | 2,469, 2,469, 2,470 | 2,474, 2,477, 2,474 | 2,599, 2,599, 2,598 | 2,609, 2,605, 2,606 | 2,647, 2,651, 2,640 |

Ebbgate adds 2 to 8 ms with one leg, and 3 to 10 with two. The rest is the engines': two steps, the transfer, and a worker whose seeded speed is not the decoder's.

A router's window for a stream is 32 KB, so a long body would take many round trips. Widening it for good would let each slow client park 1 MB in the router.
So the router advances credit for that one message. My first version of that broke the link on a 3 MB body, because the gate then wrote a frame over the link's limit.

## Freeing a context safely

The worker's gate does it, since it alone shares its fate with the blocks. It cannot know whether a decoder that has gone quiet will still fetch.
So the two agree by time. The worker keeps a context for 10 s, and a decoder's gate uses no output unless it saw the fetch end within 8 s.
Each fetch has its own `cache_salt`, so one that ends late fills only cache entries that nobody will ask for. The price is that a decoder always fetches the whole context.

A stream's first event shows that the fetch has ended. An unstreamed reply shows nothing until the answer is whole, and asking for a stream instead would run other parsers.
So such a request first makes a call of one token, and its own call then finds the context in the decoder's cache. That also solves `n` over 1. It costs 34 ms.
Doing it for every request would have been one mechanism in place of two, but the main job would pay those 34 ms, and would need a prefix cache at each decoder.

To free a context, a router carries its parameters to any decoder, which fetches with a prompt cut to two tokens. That reads one block, and so needs no reservation.
I did not have the worker fetch from itself, since nothing that I could run shows that NIXL allows it.

A worker's call is not aborted when its client leaves. An abort that meets the finish leaves blocks held, and loses the reply that names them. The waste is one prompt.

## Testing it

The tests do not install the NIXL library. Writing a whole connector would have tested my reading of vLLM against itself.
So the tests run vLLM's own `NixlConnector`, and replace only the library beneath it, with reads over a socket. The scripted model writes each token's id into KV memory and reads its prompt back from there, so a wrong block gives another answer.
On a stream the decoder computes exactly one token of a 3,000-token prompt.

On simulated engines I paused, for 12 s each, a decoder's gate, a decoder, a worker's gate, a worker and a router. That outlasts both timers.
Of 856 requests, 126 hung up at random moments and the other 730 got the right text. The workers had 113 contexts released, and ended with no blocks held.

One drill with a cut ran both ways, with 8 workers, 8 groups of four, and 4,649 requests. Nobody was late or refused. Both cuts ran about half as deep again as the 20 kW asked, as cuts on few groups do.

| | Offer, kW | t90, s | Mean cut, kW | First token before the cut, p50 and p99, ms |
|---|---|---|---|---|
| Virtual time | 30 | 4.5 | 29.3 | 199, 737 |
| Real processes | 29 | 4.0 | 31.4 | 205, 696 |

## What is left

- A decoder with no connector ignores the parameters and reads the prompt itself. Nothing in its reply need say so. Only `calibrate --prefill-url` finds it, by timing: such a vLLM took 0.25 s for a prompt either way. Gates [now test it](what-separate-prefill-left.md#a-decoder-with-no-connector).
- Prompts are compared by their token counts alone. Two templates that differ and give the same count would pass.
- A worker's gate keeps nothing on disk, so the contexts that it had yet to release outlive it until vLLM's timeout.

## The rules in detail, as of 0.6.0

These are the milliseconds to a first token on idle simulated engines. Each is the worst of three alternating runs' medians. "Directly" is a client that makes both calls itself.

| Prompt tokens | One engine | Worker and decoder | The same, directly | The same, unstreamed |
|---|---|---|---|---|
| 1,000 | 104 | 143 | 140 | 177 |
| 8,000 | 632 | 691 | 688 | 726 |
| 32,000 | 2,477 | 2,609 | 2,599 | 2,651 |
