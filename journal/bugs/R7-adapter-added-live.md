# An adapter added to a running site was never served

**Found by** the request-path check.

**How it showed.** Its requests got 503 until the gates were restarted.

**Cause.** A gate looked for adapters in the classes that it had started with.

**Fix.** It reads the present classes, at the first probe after an edit. It goes on offering an adapter that an edit takes out, so that running answers can move; routers refuse new requests for it.

**Test.** `TestAGateOffersAnAdapterThatAnEditAdds`.

**Cost.** None.
