# X4903: unfetched contexts outlived their worker's gate

- **Found by** the check of separate prefill.
- **How it showed.** After a worker's gate was killed, their blocks stayed held for vLLM's 120 s.
- **Cause.** Only that gate's memory named them.
- **Fix.** The gate keeps a file for each. The next gate has them released after 10 s, if `process_start_time_seconds` shows that the same engine still runs.
- **Test.** `TestAContextIsFreedThoughItsWorkersGateDies` was seen to fail without it. Its mock now gives that metric, as vLLM does.
- **Cost.** Each handover writes and removes one more small file, with no sync. A context whose reply died with its gate is still left to the timeout, since nobody learnt its blocks.
