# CK1: a test's second vLLM rank found its port taken

- **Found by** running `TestAGroupFetchesBesideClientsThatLeave` on a busy host.
- **How it showed.** The decoder never started, and its log said "Address already in use".
- **Cause.** The test reserved one port for the connector, but each rank adds its number to that. The next port is one that the kernel gives to outgoing connections.
- **Fix.** `launch.py` picks eight free ports in a row, outside the kernel's range.
- **Test.** That test itself. Nothing forces the collision.
- **Cost.** None.
