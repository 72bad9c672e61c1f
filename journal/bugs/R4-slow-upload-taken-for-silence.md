# A slow upload was taken for a hung router

**Found by** the check of clients and APIs. Engines were simulated.

**How it showed.** A 2 MB image on a 2 Mbit/s link took 9 s directly. Through `connect`, with 40 routers, it failed after about 30 failovers.

**Cause.** The probe waited in the queue that the upload filled. Its timeout grew only after every router had been tried.

**Fix.** Bytes of the request that the peer acknowledges are a sign of life. A hung router's kernel acknowledges too, so they count only while the request is on its way, and only 1 KiB or more, which the probes on an HTTP/2 connection do not reach. The timeout doubles with each silence in a row after the first, up to eight times. Outside Linux that is the only help.

**Tests.** `TestASlowUploadIsASignOfLife`, `TestASlowNetworkIsNotTakenForFortyHungRouters`.

**Cost.** A router that hangs in an upload is noticed only once its buffer is full. A third router in a row that passes a probe and then hangs is noticed later.
