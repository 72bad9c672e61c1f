# A request near the size limit could not be resumed

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** A body 200 bytes under 16 MiB was accepted. After its router was killed, the repeat got a 413.

**Cause.** The text that a resuming client returns counted toward the limit of the request.

**Fix.** A body with `Last-Event-ID` may be 1 MiB larger, for that text only. Text that still does not fit is left out, since the gate that has the answer needs none.

**Tests.** `TestARequestOfTheLargestSizeCanBeResumed`, `TestReceivedTextHasRoomOfItsOwn`.

**Cost.** An answer whose request and text pass 17 MiB ends in an error if its router and its machine both fail.
