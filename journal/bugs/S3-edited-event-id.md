# S3: an edited `Last-Event-ID` shut an instance to every other key

**Found by** the stress check, and its leads.

**How it showed.** A low-priority key set the prompt's count in a real event id to two billion, and sent one short request for each instance. A high-priority key then got 429
for 8 of 8 requests. An id with a byte that is not UTF-8 made the gate's CBOR decoding fail, which the router took for a broken link, and it shunned healthy gates.

**Cause.** An event id holds all that a continuation needs, and nothing signs it. Three of its values were believed: the prompt's count went to the gate's account, the answer's
length went to the proposal and to the link's patience, and its bytes and model name went on the link as CBOR text.

**Fix.**
- The id's count of the prompt is used only in the `usage` that goes back to the same client. The account gets this engine's own count.
- The answer's length is held to what the returned text bears out, between an eighth of its bytes and all of them. That is all that a new engine reads.
- An id with bytes that no id has gets a 400. Links also take strings as they are, so no text of a client or an engine can make a message unreadable.

Signing ids was rejected: it needs a secret that every gate shares, and its rotation.

**Tests.** `TestNoCountInAnEventIDReachesAGatesAccount` and `TestBytesThatAreNotTextInAnEventIDAreRejected` (`serve/router`).

**Cost.** An answer that is resumed through another router after hidden reasoning is placed as younger than it is. The request log still has the id's count of output tokens.
