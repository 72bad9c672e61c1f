# The simulator's `--reset-connections` closed them gently

- **Found by:** one more request in an engine's proof, which moved a close from the gate's own requests onto a client's. `TestAnEngineThatResetsKeptConnectionsFailsNothing` then failed 7 times in 8.
- **Cause:** A node's wrapper hid the socket's `SetLinger`. A gentle close after the request has been read is rightly taken for an error.
- **Fix:** The simulator sets it on the socket beneath. The test is unchanged, and now meets real resets.
- **Cost:** None.
