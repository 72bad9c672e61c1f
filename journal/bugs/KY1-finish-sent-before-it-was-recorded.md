# A finish was sent before the table had it

**Found by** the check of 0.6.0's clients, on mock engines.

**How it showed.** An answer began under `stream_unsafe`, and was resumed without it. Its gate died between the finish reason and the end of the engine's stream. Two clients got two whole answers.

**Cause.** The router looked for an early finish only if the reader's API key had `stream_unsafe`. The run has its starter's setting.

**Fix.** The router reads the stage of every piece's mark.

**Test.** `TestAReaderWithoutStreamUnsafeGetsNoFinishBeforeTheTableAcceptsIt`.

**Cost.** A comparison of three bytes for each piece.
