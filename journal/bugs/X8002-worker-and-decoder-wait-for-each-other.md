# X8002: a stalled worker and its decoder waited for each other

- **Found by** the check of LK1's fix, on real vLLM. The fixes of LK1 and CR2 made it together.
- **How it showed.** A fetch stalled for 4 s, and the decoder's gate came back with a new directory. The pool still gave 503s 90 s after the stall had ended.
- **Cause.** The worker took no prompt until the decoder had released the stalled context. The decoder released nothing until it had fetched a new one from that worker.
- **Fix.** A worker always takes the prompt of a decoder that is waiting out a stall, since that one serves nobody. Its fetch ends the stall like any other.
- **Test.** `TestADecoderWithNoRecordReturnsThoughItsStallHasClosedTheWorker` was seen to fail without it. `TestAStalledWorkerHoldsTheContextOfAFence` was seen to fail if the worker takes that prompt but gives up its context.
- **Cost.** That empty decoder can exit if the worker then dies.
