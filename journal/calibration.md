# Calibrating from outside

## The problem

A profile needs a step's three costs, the prefill budget, the batch and KV limits, and power. An engine reports few of these, and vLLM and llama.cpp not the same ones.
What both give is chat, with token counts.

## A request as a step counter

A running request gets one token a step. So one long answer counts the steps, and their lengths, while prompts are prefilled beside it. A window that runs from the end of one prompt
to the end of another holds a known number of prompt tokens, of steps and of seconds. With the decode-only batches that is a linear system, solved for least relative error.
On a quiet machine the fit was within 0.3% of every load, including the two left out of it.

The batch limit is where new requests stop getting a first token while the others go on for 20 steps. KV memory is the tokens in flight over the gauge's share; it came within 0.3% of the truth.

## What went wrong

- **The budget from the longest step.** The longest step beside a long prompt should be one full budget. But a maximum also collects whatever delayed a token, and three of six
  fits said 2,176 for 2,048. The median step, weighted by time, gave 2,048 in all five fits that finished, and in six more later.
- **The sixth did not finish.** When the sweep sends more requests than the engine runs, the one being timed may be among those left waiting. That was read as "the engine made no tokens".
- **llama.cpp closes kept connections** just as the next short request is written, which ended the first sweep of a real server. A request that fails to start is now tried three times.

## Is one instance enough?

We expected to need several, since an instance and its sensor can be 8% off in power together. It made no difference to firm kW that the search could resolve with confidence. Gates learn their own engine's speed within seconds and the controller scales power by its readings, so what a profile
has to get right is the shape: the jump from idle to one request, and the cost of a prompt token against a running request.

## The sweep, and how near it came

| Load | Gives |
|---|---|
| Batches of 1, 2, 4 and so on, which only decode | Step time and power by batch, the batch limit, KV memory |
| Eight requests that fill half of KV memory | The time that a step takes to read it |
| One request that decodes while prompts of up to 49,152 tokens are prefilled beside it | A prompt token's cost and how it grows with position, the budget of a step, prefill power |
| Two mixed loads | Nothing: they test the fit |
| One prompt, repeated | Whether the engine caches prefixes |
| One answer, and then nothing for 30 to 75 s | Idle power, and any that lingers. Under 4 s or 5% of idle is too little to see |

The sweep stops if the engine's gauges show requests from elsewhere, and waits up to 10 minutes for its own cancelled ones to end.

On two simulated engines over HTTP, the worst error was 0.3% in step time and 0.1% in power, and 10 s of lingering power was measured as 10 and 10.5 s.
On a heavily loaded host it was 1.2% and 0.3%. Steps that jump between the sweep's batches show only in the two mixed loads, as errors of up to 8%. To repeat it, and to see what a profile does to firm kW, check out `685d1cd1`:

```sh
ebbgate sim &
sleep 1
ebbgate calibrate http://127.0.0.1:8000/large/0 --power-url http://127.0.0.1:8000/metrics --gpus 0,1,2,3 --out large.yaml
ebbgate calibrate http://127.0.0.1:8000/small/0 --power-url http://127.0.0.1:8000/metrics --gpus 4 --out small.yaml
go run ./bench/calibrated -seeds 3 scenarios/larkspur-peak.yaml large.yaml small.yaml
```
