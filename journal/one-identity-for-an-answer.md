# One identity for an answer

## The problem

An answer may move only within its revision, but 0.6.0's default revision missed fine-tunes on llama.cpp, every adapter and every chat template: see [WA2](bugs/WA2-two-sets-of-weights-under-one-revision.md).

## What engines show

| Engine | On each connection | At each probe |
|---|---|---|
| vLLM | The model's path, and each adapter's | What `/tokenize` makes of three fixed chats, if the connection is new to probes |
| llama.cpp | Sizes, the file's path and the template | The path and scale of each of its own adapters |
| SGLang | The path and `weight_version`, and each adapter's path | Nothing |

The last column waits behind an engine's work: vLLM has one tokenizer for all prompts, and llama.cpp lists adapters through its task queue. On a client's connection, a long prompt would make other answers move.
So probes ask, and keep the last answer if none comes in half a second. Templates such as Llama 3.2's print the day, so dates are taken out. Otherwise midnight would split a pool, and time zones a fleet.

No engine shows a hash of its weights. New weights under the old path still need `--revision`. Logprobs of a fixed prompt would show them, but accelerators do not repeat those exactly, and a name must be equal or not.

## The name

| Option | For | Against |
|---|---|---|
| One new digest of all facts | Short | In an upgrade, the last gate of 0.6.0 has no heir |
| **0.6.0's digest, `@`, and the new facts** | `Continues` already lets a shorter name go on at a longer one, in 0.6.0 too. Canaries' weights keep their names | Longer |
| Adapters in the instance's revision | No new field | Loading one adapter would strand every answer of the base model |
| **Adapters' versions beside it, added for each answer** | Only that adapter's answers are bound | Whatever binds an answer must ask `RevisionFor` |

`--revision` still replaces what the engine says of its base model, since its purpose is to join equal weights at different paths. For that reason only the last name of an adapter's path counts there.
It names only the weights that the gate first found: `TestAGatesRevisionNamesOnlyTheWeightsThatItFirstFound`.
