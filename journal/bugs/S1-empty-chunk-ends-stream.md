# S1: an empty piece ended an HTTP/1.1 stream, and another key got the rest

**Found by** the stress check, as "Unsolicited response received on idle HTTP channel" in a Go client under mixed load.

**How it showed.** A Messages stream with hidden thinking, or a Messages or Responses stream of a `stream_unsafe` key with a tool call, ended cleanly with no
text and no last event. The rest of the answer was then written to the kept-alive connection. Behind the shipped `nginx.conf`, the next request on that
connection, by another API key, received it: 10 of 10 rounds, with no fault.

**Cause.** To save CPU, the router frames HTTP/1.1 chunks itself. net/http ignores an empty write, but our `writeChunk` framed one as `0\r\n\r\n`, which is
the end of a body. A piece of the engine's output that gave no event in the client's API was such a write. Tests sent pieces back to back, so they arrived
joined, and no piece was ever empty. They also turned keep-alives off.

**Fix.** `writeChunk`, the only place that frames a chunk, writes nothing for no data.

**Test.** `TestNothingFollowsTheEndOfAnHTTP1Stream` (`serve/router`) sends every API's stream, with spaced pieces and two keys, down one socket, and reads to its end.

**Cost.** One comparison for each piece.

**A wrong guess.** Such pieces also restart the router's heartbeat timer, so a long hidden thought looked as if it would be silent. It is not: the translator sends its own heartbeats.
