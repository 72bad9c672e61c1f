# LK10: a plan's unsigned age, and unfinished HTTP/2 headers

- **Found by:** the reading of 0.6.0's journal, which left them to be judged.
- **Unfinished HTTP/2 headers** do have a time limit. A client that adds a byte every 5 s is cut off by the idle limit of 2 minutes, as `TestUnfinishedHeadersOfHTTP2EndWithTheIdleLimit` shows. An idle connection may stay as long, and the lobby bounds the memory and files of both. So this is no bug, and the manual now states the limit.
- **A plan's age and a gate's excerpt** travel only inside mutual TLS, so nobody but a certified node of the site can change them. No promise covers a node that lies, and such a node has stronger means: a router can place work anywhere, and a gate can report any load. An age changes at each hop, so signing it would need clocks that agree. This was judged by reading, and nothing was changed. Such a node can now be [shut out](../revoking-a-join-token.md) in seconds, if it is enrolled.
