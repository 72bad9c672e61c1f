# X10313: after every node is killed, decoders wait for a controller (open)

Fixed by [a rule that asks only the engine](../what-an-engine-remembers.md).

- **Found by:** the check of X10310's fix, which made it, on real vLLM.
- **How it shows:** Every process was killed while the engine read a prompt. The router and gate restarted with their directories, and the controller did not. Clients got 503s until it was back. Before that fix they were served in 4 s. A worker's type that no gate uses is enough.
- **Cause:** A router with only a saved roster cannot know that no other worker has joined, so it clears no decoder. An enrolled gate may have any type in the config.
- **Why it stays:** Trusting that roster gave one key's prompt to another's answer, and no leak outranks service. The gate's reason now names a controller as the cure.
- **Test:** `TestADecoderReturnsWithNoControllerOnceEveryRouterHasRestarted`, expected to fail.
