# X8505: small jobs starved large ones of a higher priority

**Found by** a check of [X7714](X7714-unfit-jobs-stall-the-queue.md)'s first fix, on mock engines.

**How it showed.** Twenty high jobs of 5,000 tokens all expired, while 300 low ones were served.

**Cause.** In a full pool any job soon fails three times, and small ones then took each scrap of memory that came free.

**Fix** (`core/attempt/gather.go`). Nothing tells a job that fits nowhere from one that needs a few others to end, except letting them end. Once the pool has refused a lower job, none passes the stuck ones until those that the queue started have ended, or none has for 30 s.
The twenty are served within 15 s.

**Test.** `TestLowerJobsLetRoomGatherForLargerHigherOnes` failed without that, and checks both sides.
