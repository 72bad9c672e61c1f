# X9308: a repeat was refused beside the peer that served new requests

- **Found by** a check of two sites, on simulated accelerators.
- **How it showed.** Home's pool was cordoned, and one of its routers was killed. That router's unstreamed answers got 503s through `connect` for 30 s and failed, while new requests were served at the peer.
- **Cause.** A repeat does not overflow, since it is placed as a moved answer is. But that followed only a refusal for want of room.
- **Fix.** It also follows if the pool is out of service and a peer could take the request. One that cannot leave still gets its 503 at once.
- **Test.** `TestARepeatGoesToThePeerOfAPoolThatIsOutOfService` failed without the fix. On separate processes, none of 24 now fails.
- **Cost.** If that peer then declines, the repeat waits 20 s before its client tries a fallback.
