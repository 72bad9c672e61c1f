# A stream cut just before llama.cpp's usage undercounted tokens

**Found by** the check of the fixes to the request path, as a lead, on real llama.cpp.

**How it showed.** `completion_tokens` was 28 for 32.

**Cause.** llama.cpp's finish chunk has no count, so the last tokens without text are counted only in the chunk after it. A finish reason made the answer whole, however the stream then ended.

**Fix.** If an engine gives running counts, and its stream breaks between an uncounted finish and the next count, the answer moves, as it would have one chunk earlier. That holds only if the client is to get `usage`, and the end is still held back.

**Test.** `TestAnAnswerIsNotWholeIfItsStreamBreaksBeforeItsLastCount`. The case was not rerun on real llama.cpp.

**Cost.** One more failover in that instant. A clean close at that place, or a break under `stream_unsafe`, still gives the lower count.
