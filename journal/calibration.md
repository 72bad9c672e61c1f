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

We expected to need several, since an instance and its sensor can be 8% off in power together. It made no difference to firm kW that the search could resolve with confidence
([docs/calibration.md](../docs/calibration.md#how-good-a-fitted-profile-is)). Gates learn their own engine's speed within seconds and the controller scales power by its readings, so what a profile
has to get right is the shape: the jump from idle to one request, and the cost of a prompt token against a running request.
