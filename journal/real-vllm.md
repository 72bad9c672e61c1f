# Real vLLM in the tests

## The problem

Until 0.6.0 every test of vLLM's behaviour used mocks that we had written from its source, so they shared our beliefs. The first meeting with the real program showed corrupt tool arguments
with no failure at all. CI has no accelerator, and conda-forge builds vLLM 0.10.2 only for CUDA.

## Options

| Option | Why not, or why |
|---|---|
| Better mocks | They had passed for five releases while this bug stood |
| A real small model on CPU PyTorch | Not built. It needs a download, cannot be made to write `1250.75` inside a tool call, and lacks vLLM's compiled CPU kernels in this package |
| vLLM's parsers imported alone | Not built. It misses the server, which decides when each parser runs |
| **All of vLLM, with only the forward pass replaced** | Chosen. Scheduler, sampler, detokenizer, parsers and metrics are real, and a test dictates each token |

The package is installed without its CUDA dependencies, beside CPU PyTorch: 32 s and 2.4 GB from an empty cache. Two imports that it needs get stand-ins of a few lines.
An engine starts in about 15 s of one core and holds about 1 GB.

A script travels in the prompt, in base64. Plain text there would be seen by the parsers under test, and files beside the engine would need a directory that engines share.
The price is about a prompt token for each byte. With no script the model picks words by a hash of all token ids so far, so a continuation that is wrong in one id shows at once.

## The main job

`TestTheMainJob` loads eight engines with `vllm bench serve` and the official Python client, takes 80% of the offer, kills a busy engine in the hold, and releases.
It judges no time: each step is awaited. What shows that the cut is real is that vLLM's own gauge finds an engine empty for 5 s. Every answer is compared with the dictated text,
or with the same request sent to an engine directly. One run on four cores: 935 requests, none refused or wrong, in 112 s.

## What went wrong

- **Four engines offered nothing, and six 0 to 0.6 kW.** The offer's margin is about three instances on so small a site. Eight give an offer within 15 s.
- **Lax latency targets took the offer away.** We had set 2 s a token so that a busy host could not matter. The forecast packs at the target's pace, so it thought that answers
  would pile up until seven of eight engines were needed. The test uses 100 ms, eight times a step.
- **`vllm bench serve` cannot be the judge.** It calls any stream a success, and its parser skips whatever follows a comment line, such as our heartbeat. No legal comment avoids that,
  since it strips the blank line from each read. A proxy records what it was sent, and that is checked.
- **We took a moved answer that differed for a move between weights.** It was the harness: each engine trained its own tokenizer, on text that held objects' addresses.
- `--backend openai-chat` alone still sends completions in this release. It needs `--endpoint-type` too.

## Time on two cores

With 24 engines, the package took 585 s of the 600 that `go test` allows, beside other packages. vLLM's CPU platform spawns the engine's core, which imports everything again; the harness now forks it, as vLLM does on a GPU.
The comparisons of answers also became a package of their own. Alone on two cores, the two take 183 and 171 s, with two more engines. We did not time the fork by itself. Engines cannot be shared, since each comparison needs other parsers.

## Not shown

Speed, power, LoRA adapters and sleep mode, none of which the CPU worker has in this package, and any release after 0.10.2.
