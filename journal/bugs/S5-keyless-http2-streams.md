# S5: a caller with no key took a router to twice its memory limit

**Found by** the stress check.

**How it showed.** 400 HTTP/2 connections with a window of 0, and 250 `GET /v1/models` on each, took a router of 512 MiB to 1,070 MiB.

**Cause.** The lobby charged a connection for the bytes that it had sent, and forgot those at each request. That fits HTTP/1, which has one request at a time. On HTTP/2 each
of 250 handlers waited to write its reply, uncharged.

**Fix.** Every node charges each running request to its connection, by its headers and its kind, for as long as the connection has shown no credential. That covers the controllers too.
The same load now takes the router to 63 MiB.

**Test.** `TestStreamsWithNoCredentialCountAgainstTheLobby` (`base/node`).

**Cost.** One more lock for each request.

**With a key.** One request with a valid key takes its connection out of the lobby, and its other streams' unread 401s and 429s were charged to nobody. A refusal cannot be refused, and closing the connection would end accepted answers.
So such replies have room of their own, a sixteenth of the memory, and past it are reset after 10 ms. A list of models is charged to its key. The test is `TestUnreadRefusalsAreBoundedOnAConnectionWithACredential`.
