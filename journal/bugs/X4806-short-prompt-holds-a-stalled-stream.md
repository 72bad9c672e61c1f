# X4806: a short prompt whose client leaves can hold a stalled stream for 5 to 6 s

**Open.**

**Found by** the check of the fix to [X4502](X4502-unrelated-events-keep-a-stalled-stream.md), on mock engines.

**How it showed.** A stream stalled beside three others. Within 0.8 s one-word prompts came, and their clients left after 0.15 s. The gap was 5.0 to 5.9 s, and 2.0 without them. The answer was whole.

**Cause.** The mock's gauge showed a tenth of its memory in use, which its streams did not explain. `review` gives every unread prompt the time to read that much, in case its estimate is far too low, and `noteDropped` holds the stream for that time. With the gauge at a thousandth, the same run has a gap of 2.0 s.

**No fix was tried.** The hold protects [a healthy stream on the rank that reads the prompt](X4001-prompt-on-a-rank-moves-a-healthy-stream.md), and a prompt's estimate does not bound its reading. A fix could credit a prompt only with the gauge's growth since it came. That needs a scrape from just before, and would also shorten the wait for prompts that are really being read, so it needs the drills of unforeseen prompts.

**Test.** `TestAStalledStreamLeavesInTimeAfterAShortPromptsClientHasLeft`, expected to fail.
