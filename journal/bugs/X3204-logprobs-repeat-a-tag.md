# After a failover, `logprobs` repeated a thinking tag

- **Found by:** the check of the request path, on real llama.cpp.
- **How it showed:** `<think>` was described twice. So were `</think>` and the model's last token, which an unbroken stream leaves out, if a continuation began with them.
- **Cause:** llama.cpp describes a run's first token in its role chunk, even one that gives no output.
- **Fix:** A later run's role chunk loses that description. Breaks at each event of a real stream then gave the same `logprobs` as none.
- **Test:** `TestTheLogprobsOfAnOpeningTagComeOnce`.
- **Cost:** None.
