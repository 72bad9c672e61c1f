# S5: streams with logprobs took a gate to twice its memory limit

**Found by** the stress check.

**How it showed.** 48 streams of 8,000 tokens with 20 alternatives were all admitted, and took a gate of 512 MiB to 944. The engine was a mock.

**Cause.** A gate keeps every event of such an answer for a replay. It reserved nothing for them, and only counted afterwards.

**Fix.** A proposal carries an estimate from the cap, the choices and the alternatives, for every endpoint, and for the held choices of a stream too. The same load now takes 124 MiB.
An answer with no cap is taken to have 8,192 tokens. Reserving its whole context would let a key run only one on a gate of 1 GiB.
One that outgrows its reservation is [handled apart](S5-full-gate-cuts-answers.md).
A run is now charged what its answer holds. One that was not streamed had been charged each event's full size, some fifty times too much.

**Test.** `TestAnAnswersSizeIsForeseenFromItsRequest`.

**Cost.** Of those 48 requests, a gate of 512 MiB now serves 3 at once, and the rest get a 429. The events of a stream with no key could be dropped as they are read, but a slow reader would still need the room.
