# A completion's `text_offset` started again after a failover

**Found by** reading the code of the seam.

**How it showed.** The offsets in `logprobs` went back to 0 in the middle of a stream.

**Cause.** vLLM counts them from the start of its own output.

**Fix.** If a continuation's first offset is 0, the length of the text before it is added to each.

**Test.** `TestTextOffsetsGoOnAcrossASeam`. No real vLLM was run.

**Cost.** None.
