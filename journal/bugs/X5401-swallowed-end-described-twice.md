# X5401: the `logprobs` of a continuation's swallowed end come twice

- **Found by:** the check of the fix to X5202, on real processes, with a mock parser that sends `logprobs` for each token that it swallows. No real parser has been seen to.
- **How it shows:** With `stop`, a whole text of 215 characters had `logprobs` for 278, and for 216 without. cdc7b381 gave 222 and 216.
- **Cause, from reading:** `lag.align` gives out the waiting details once it takes their text for hidden. The answer is then written afresh, and describes them again.
- **Tried:** Nothing, for lack of time.
- **Test:** `TestASwallowedEndIsNotDescribed` (`serve/chat`) is expected to fail.
- **Fixed in 0.6.0:** Text with `logprobs` and `stop` is held until whole. See [continuing from token ids](../continuing-from-token-ids.md).
