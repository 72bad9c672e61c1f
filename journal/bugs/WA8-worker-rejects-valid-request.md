# WA8: a prefill worker rejected a valid request

- **Found by** the check of public reports against 0.6.0, on a mock written from vLLM's source.
- **How it showed.** A chat with `logprob_token_ids` got a 400, but only if its prompt was long enough for a worker.
- **Cause.** The worker's body lacked `logprobs`, on which that field depends, and the client was told the worker's verdict on that body.
- **Fix.** Workers get `logprobs` too. A rejection that names any field which the gate changes counts as a failed handover, so that a decoder judges the client's own body.
- **Test.** `TestAWorkersRejectionOfTheGatesOwnBodyIsNotTheClients`.
- **Cost.** A request that is really invalid in such a way is tried at two workers before its 400.
