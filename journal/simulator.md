# One physics for real and virtual time

## The problem

The same engines must run behind HTTP, a step at a time, and in the virtual-time drill, where 5,000 of them take about 500,000 steps and make
1.25 million tokens each simulated second. We wanted that drill at 20 times real time on one core, which leaves 50 ms a simulated second for everything.
It must still know when every token came, since one overdue token makes a request late.

## Runs of steps

Between two changes of a batch every step takes equally long. So the engine plans a run of steps up to the next finish or KV overflow, and does nothing until it ends or someone interferes.

- A request's tokens are the difference between two values of the engine's step counter. A heap of finishing steps gives the run's length.
- KV use is a constant plus the batch times the step counter.
- Power is a first-order lag toward a level that is constant within a run, so it and its integral have closed forms.
- Finished runs go into a list that the engine's requests share. Lateness is linear within a run, so its two ends are enough.

The work is then proportional to requests, not tokens. `go test ./internal/lab/sim/engine -run '^$' -bench .` takes 4.7 ms for a simulated second of Larkspur,
with power read ten times, on one core of an AMD EPYC (11 ms while the machine was overloaded).

The obvious engine, in which each step visits each request, is kept as `reference_test.go`. Forty seeded runs with aborts, slowdowns and evictions must agree with it
on every token's time to 0.1 µs, and on power and energy.

## Choices that the description left open

Where it could be read two ways we took the harder one, with one exception.

| Question | Choice |
|---|---|
| Does the step that ends a prefill give the first token, as in vLLM? | No, the next one does: about 20 ms more |
| Is an accelerator's 5% error noise or bias? | A fixed bias for each instance, which averaging over time cannot remove |
| Do requests that share a cached prefix share its KV memory? | No |
| What does a stalled meter record for the samples that it missed? | The earlier power, so a cut is never dated too early |
| How long is a continuation's partial answer? | The exception: the tokens it was made of, as a real tokenizer would find. At 4 bytes a token the simulator's own ten-byte tokens would count 2.5 times over |

## Pushing power

A meter that polled would have to be told of 1,000 machines, and would see a killed one and a cut-off one alike, as a failed poll. Each machine holds one stream open instead.
The kernel closes a killed process's socket, which means idle power; a paused or cut-off machine only falls silent, and keeps its last value.
A host that loses power closes nothing, so a drill says so with `/power-off`.

## What the comparison with measurements does not show

The errors are in [docs/simulator.md](../docs/simulator.md#how-close-it-is), and they are small partly because the profiles were fitted to the same rows.
For Patel et al. we had no answer length. The large model's 92 ms at 64 requests implies 105 tokens, and the small model's 38 ms implies 106, which is some comfort.

## The rules in detail, as of 0.6.0

Their chat template takes one system message, at the start, as Qwen 3.5's does. With `logprobs`, a streamed chunk has only its last token's, as llama.cpp's does.
