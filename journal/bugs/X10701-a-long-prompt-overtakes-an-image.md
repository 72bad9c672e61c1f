# X10701: a long prompt overtakes an accepted image at a prefill worker

- **Found by** the record of clients' requests. 0.6.0 has it too.
- **How it showed.** An idle pool with one worker accepted a short request with an image, which the engine took 150 ms to prepare. Another key sent 40,000 tokens 40 ms later. The image's first token was due in 1.19 s, and came after 3.34 s, in 6 of 6 tries. With no time to prepare, it came after 0.09 s.
- **Cause.** `readsInTime` takes prompts to be read in the order of their commits. It allows for a reservation to be overtaken, but not an image that is being prepared.
- **Fix.** None has been tried. `readsInTime` could treat an unread ticket with media as it treats a reservation. That would turn long prompts away from a worker that has any image, and the cost has not been measured. `allowsPrefill` assumes the same order without workers, where the bug has not been tried.
- **Test.** `TestAWorkerTakesNoLongPromptThatCouldOvertakeAnImage` is expected to fail.
