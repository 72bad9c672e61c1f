# The first run on a GPU

**The question.** Every figure so far came from the simulator. Its largest risk was power that lingers on an emptied GPU: 100 W for 10 s would cost 23% of firm kW. Calibration and admission had also never met real watts or real steps.

**The set-up.** One NVIDIA H200 with a limit of 700 W, driver 580.178, read through NVML. The models have random weights: one has the shape of an 8B model, and one is a quarter of a 70B model, with no exchange between GPUs.
The engine is a small server written for the test, with continuous batching and chunked prefill. It is not vLLM, and has no prefix cache. Ebbgate was bc3cec7d. Each figure is from a single run, and the GPU stayed under 65 °C where that was read.
The simulator models an H100, whose memory is about 30% slower, so its steps should be longer. Nothing here changes the simulator.

## The physics

[first-gpu.csv](first-gpu.csv) has every step time and power.

| Each GPU | The simulator's small instance | H200, 8B | The simulator's large one | H200, a quarter of 70B |
|---|---|---|---|---|
| Idle with weights loaded, W | 115 | 129 | 122 | 129 |
| Decoding 1; 8; 32; 64; 256 requests, W | 440; 480; 550; 600; 690 | 508; 522; 627; 692; 682 | 432; 440; 460; 488; 568 | 503; 503; 588; 668; 685 |
| Reading prompts, W | 690 | 672 to 692 | 695 | 676 to 694 |
| A step, ms | 6.7 + 0.051 b | 5.0 + 0.014 b | 16.4 + 0.075 b | 12.0 + 0.025 b |
| More for 100,000 tokens in KV memory, ms | 3.9 | 3.3 | 2.45 | 2.0 |
| A prompt token, ms | 0.027 | 0.026, and 0.039 in a prompt of 32,768 | 0.070 | 0.060, and 0.076 |
| From the last token to 98% of the fall, s | 1.2 | 0.08 to 0.15 | 1.2 | 0.12 |

- **Power does not linger.** It was within 4 W of idle after 0.2 s, and stayed there for 20 s. The simulator's lag of 0.3 s errs on the slow side.
- **The first request costs most of the power,** as the design assumes: 379 W of the 563 between idle and the limit.
- **A packed GPU reaches its limit early,** at about 64 requests, and then lowers its clock. So packing costs more power at small batches than simulated, and nothing more at large ones.
- **Long contexts raise power by themselves.** Eight requests drew 522 W with 640 tokens each, and 677 W with 32,768. Neither the simulator nor a profile has that term. Agents' instances will draw more than their profile says, so the planner depends on its correction from sensors, which is at most a fifth.
- **A prompt token costs more late in a long prompt.** Profiles have a term for that, and Larkspur's physics do not. So reading an agent's context again may cost about twice what the drills charge, which favours a cache tier.
- **Sleeping saves nothing.** With its memory freed and its process alive, the GPU drew 128 W. With no process it drew 81 W. Copying 16 GB of weights out took 0.3 s, and back 0.3 s.
- NVML's averaged reading took about 1 s to follow a fall. Its instant reading and its energy counter refresh every 0.1 s.

The test of waking from sleep failed twice, with a device-side assert while the test's engine captured its graphs again. So the time to a first token after sleep, or after a new process, was not measured. `CUDA_DISABLE_PERF_BOOST` was not tried.

## Calibration

`ebbgate calibrate` took 204 s. On plain decoding its profile was within 3.2% in step time and 1.5% in power. It rightly called the whole a poor fit:

| Load | Error in step time | In power |
|---|---|---|
| 8 requests of 24,576 tokens | -0.5% | **-19%** |
| 48 requests beside short prompts, left out of the fit | **-12%** | -5% |
| 192 requests beside prompts, left out of the fit | -10% | +3% |

The first is the missing term above. The others are probably the lower clock at the power limit. Its advice to check for other users of the machine fits neither cause.

## The product

The gate used that profile, with the small class's targets: 0.5 s to the first token, and 25 ms a token.

| Traffic | Sent | Accepted | Late or failed | The engine was busy | Power: NVML, status |
|---|---|---|---|---|---|
| Short requests, 110 a second | 4,276 | 1,805 | 0 | 100%, with up to 241 running | 690, 690 W |
| Prompts of 8,000 to 16,000 tokens, 5 a second | 214 | 63 | 0 | 100% | 629, 642 W |
| 10 a second, of which 2% have 24,000 to 48,000 tokens | 495 | 485 | 0 | 99% | 559, 563 W |

In overload the median token took 18.8 ms and the slowest answer 23.2, against the target of 25. Nothing was evicted. So admission holds near its limit on real steps, though its profile is up to 12% optimistic. The ten refusals in the last row were not traced.

| A cut of 20 s | Asked | Delivered at 12 s | To 90%, with the meter's delay | Late or refused |
|---|---|---|---|---|
| The GPU alone, by holding back work that can wait | 0.3 kW of 0.5 | 130% | 2.4 s | 0 of 270 |
| The GPU alone, by moving flexible work to a stand-in | 0.3 kW of 0.5 | 131% | 3.4 s | 0 of 240 |
| The GPU among 19 simulated instances, by packing | 3.5 kW of 8.3 | 129% | 3.1 s | 0 of 914 |

A site of one GPU can only cut all or nothing. The third cut's mean was 3.9 kW, so it ran deep too, and nearly all of it is simulated.

In the second, the meter's check set aside one true reading of 0.5 kW as a spike, which made health `degraded`, and the report listed a shortfall for the first 5 s. One GPU's power swings fourfold in 0.1 s, which a site's does not.
