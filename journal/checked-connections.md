# Checking a model on the connection that serves

## The problem

0.5.0 read `/v1/models` before every call. If the list took over 50 ms, the call started beside it, on another connection, and its events were kept aside.

- Behind a Kubernetes Service that selected a large and a small SGLang, one pod vouched for the other: 17 and 23 of 240 large requests got the small model's answer.
- The lists took 15% of a gate's CPU on short requests.
- `revision` was a line in the site's one config, so in an image rollout old and new weights had the same one, and answers moved between them.

## What can change under a gate

| Change | A list on the same connection | The reply's `model` | A list before each call |
|---|---|---|---|
| The engine restarts | Sees it | Model only | Sees it |
| A balancer of connections | Sees it | Model only | Only on the same connection |
| A proxy switches engines behind an open connection | Misses it | Model only; never on SGLang, which repeats the request's | Sees it, but for a race |
| A balancer of requests | Misses it | The same | Half the time |

## The decision

Each connection remembers the list that was read on it, and a client's call goes only where that list has the run's model, weights and adapter. On vLLM and llama.cpp that is read once,
and the reply's name covers proxies. On SGLang and unknown engines it is still read before each call, now on the call's connection.
Once for each connection everywhere would be simpler, but 0.5.0 caught an SGLang that was swapped behind a proxy, and a test holds us to it.

For the last row nothing is exact. An address that goes back to a model it had just left is out for 30 s, so the harm ends at the second sighting. The first rule was "two changes in 30 s",
which would also have shut out an engine whose weights are updated in place that often.

The mechanism for starting beside a slow list is gone, with its kept events and its third way of counting tokens. A slow list now delays the call on a new connection, and on SGLang every call.
We accept that: the list comes from the same event loop as the stream, so a real engine that is slow with one is slow with both. While a call waits, the account counts it as at work, as it did before [X2003](bugs/X2003-slow-model-lists-undo-a-cut.md).

A gate's CPU for each short embedding, before and after, alternately on four cores of a shared machine: 406 and 316 µs, 352 and 326, 416 and 318.
That is one gate of `ebbgate up` with two simulated small engines and eight clients, about 2,250 requests a run, idle work included.

## Revisions

| Source | For | Against |
|---|---|---|
| The config, as before | Simple | One value for the site, changed at another moment than the pods |
| The engine's word: path, weight version, size | Needs no setting | Blind to new weights at the old path. The same weights at two paths differ |
| The gate's flag, which the chart derives from the engine's container | Sees a new image | Only as good as whoever sets it |
| A hash of the model's answer to a fixed prompt | Sees everything | Not built: accelerators do not repeat themselves exactly, so equal weights would differ |

A revision is the config's label, `@`, and the gate's word or else the engine's. It errs towards too many revisions, since that costs moves and the other error costs right answers.
So status names an engine that is alone in its own. An answer that began with only a label may go on at any revision with that label. Otherwise the last gate of 0.5.0 to stop would have had no heir.
The reverse move, from a new gate to an old one, is refused.
