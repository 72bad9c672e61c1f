# X1703: a stalled stream on a nearly empty engine was taken for evicted

**Found by** the check of the fixes to admission. The engines were mocks.

**How it showed.** At 3% of KV memory, with a new request waiting in one scrape of three, a stalled stream had not moved after 60 s.

**Cause.** Any queue in the last few seconds explained any silence, though the empty ones between showed that the stream was not in it.

**Fix.** Once a silent stream's engine has shown an empty queue and free memory, later queues explain nothing unless memory is short again. It now moves after 11 s.
An empty queue alone is not enough, since an answer can be evicted again while it is being read.

**Test.** `TestAQueueOfNewRequestsDoesNotExplainAStalledStream`.

**Cost.** None. A stalled stream still waits as an evicted one if its engine often has a queue with over 80% of its memory in use.
