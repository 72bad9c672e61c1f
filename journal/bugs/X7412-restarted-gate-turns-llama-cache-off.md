# X7412: a gate's restart turned llama.cpp's prompt cache off

- **Found by** the check of LK4's fix, on the real server.
- **How it showed.** With one API key, no prompt was cached after the gate restarted, and status did not say so.
- **Cause.** Only the gate's memory said whose prompts the engine held.
- **Fix.** A gate that stops writes the salt, and each slot's last task id, to `--data-dir`. The next believes that only if `/slots` still shows those ids, so a stale file opens nobody's prompts.
- **Tests.** `TestALoneSenderKeepsLlamaCppsCacheThroughItsGatesRestart` was seen to fail without the fix. `TestAGatesRestartOpensNobodysCachedPromptsOnLlamaCpp` guards against the leak.
- **Cost.** One small file, and up to 1 s at exit if llama.cpp hangs.
- **Still open.** A gate that is killed, or is of 0.6.0, leaves no file. The cache is then off, and status says to restart the engine: `TestALoneSenderKeepsLlamaCppsCacheThoughItsGateLeftNoRecord`.
  A file written earlier could not show that no other gate had run since. Erasing the slots needs a flag of the engine's, and would leave its host's cache.
