# A completion's `text_offset` starts again after a failover (open)

**Found by** reading the code of the seam.

**How it showed.** The offsets in `logprobs` go back to 0 in the middle of a stream.

**Cause.** vLLM counts them from the start of its own output.

**Fix.** Not made yet. In `join`, if a continuation's first offset is 0, add the characters of the text before it to each.

**Test.** `TestTextOffsetsGoOnAcrossASeam`, which is expected to fail. No real vLLM was run.

**Cost.** None.
