# S5: an unfinished HTTP/2 header block was kept for minutes

**Found by** the stress check.

**How it showed.** A connection that sent part of a request's headers stayed open for over 85 s. The stated limit is 10 s.

**Cause.** Only the connection's idle limit applied, and none while it had a stream open.

**Fix.** The first frame of a header block starts the same 10 s as on HTTP/1.

**Test.** `TestAnUnfinishedHeaderBlockHasTenSeconds`.

**Cost.** A timer for each HTTP/2 request.
