# X7410: a worker with no connector kept a decoder out for good

- **Found by** the check of LK1's fix, on vLLM 0.10.2.
- **How it showed.** A decoder whose gate had a new directory, as after an upgrade from 0.6.0, never served, though its worker was up.
- **Cause.** It waited for a context from every worker, and this one could offer none.
- **Fix.** A worker that reads the prompt and offers no context is passed over, since no transfer can come from it. It is asked even while it is closed for that. A worker that turns down only this prompt says so, and is still waited for.
- **Test.** `TestADecoderWithNoRecordDoesNotWaitForAWorkerWithNoConnector` was seen to fail without the fix.
- **Cost.** Two optional fields in messages between routers and gates.
