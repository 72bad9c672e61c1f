# X1703: a stalled stream on a nearly empty engine was taken for evicted

**Found by** the check of the fixes to admission. The engines were mocks.

**How it showed.** At 3% of KV memory, with a new request waiting in one scrape of three, a stalled stream had not moved after 60 s.

**Cause.** Any queue in the last few seconds explained any silence, though the empty ones between showed that the stream was not in it.

**Fix.** Once a silent stream's engine has shown an empty queue and free memory, later queues explain nothing unless memory is short again. It now moves after 11 s.
An empty queue alone is not enough, since an answer can be evicted again while it is being read.

**Test.** `TestAQueueOfNewRequestsDoesNotExplainAStalledStream`.

**A queue that never empties,** or one beside full memory, still explained a stall for 10 minutes. But engines serve their queues in order, so it now explains nothing once eight requests
that came after the stream fell silent have had tokens: `TestAQueueThatLaterRequestsGetThroughDoesNotExplainAStalledStream`. While none gets through, nothing tells a stall from an eviction.

**Cost.** On an engine with several queues, or one that serves out of order, an evicted answer may move though it would have gone on.
