# X8501: while a pool's prefill workers were silent, every new request lost 0.75 s

- **Found by** a check of the clients' record, on real processes with simulated engines.
- **How it showed.** With the only worker's gate paused, 128 of 129 requests took 750 ms to place. With a `first_s` of 0.7, 120 of 149 got a 429 from a lightly loaded site, and with the default a few were late.
- **Cause.** A search asks a silent gate when it has no other, and then searches again patiently. That is right for a decoder. A worker has a stand-in, since the decoder can read the prompt.
- **Fix** (`core/attempt/propose.go`). A search for a worker skips gates that are known to be silent, and is never repeated patiently. Pings bring such a gate back.
- **Test.** `TestSilentWorkersCostARequestOneWaitEachAndLaterOnesNone` (`core/attempt`) was seen to fail without either part of the fix.
- **Cost.** A worker that is only slow to reply is passed over until its next ping, so decoders read more prompts meanwhile.
