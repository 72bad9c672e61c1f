# A stop string was missed if the answer moved inside it

**Found by** the request-path check, on a mock.

**How it showed.** With `include_stop_str_in_output`, a failover after `</` gave `42</answer>\nUser: and...`.

**Cause.** An engine looks for stop strings only in its own output. Nothing looked across the seam.

**Fix.** The gate looks for a stop string that began before the seam, and ends the answer there. If the client's text already ends in one, no engine is asked.
An answer with SGLang's `stop_regex` is held back, since Go's expressions are not Python's.

**Test.** `TestAStopStringEndsAnAnswerThatMovedInsideIt`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets`.

**Cost.** A request with `stop_regex` gets its text in one piece, unless its key has `stream_unsafe`.
