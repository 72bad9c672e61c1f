# X3201: header pacing dropped valid clients

- **Found by:** the second check of the fixes to the request path.
- **How it showed:** Of 1,000 requests with a valid key and one header of 48 KB, 849 were reset after 11 s.
- **Cause:** [Pacing](S5-many-headers-with-no-key.md) went by bytes, though parsing costs by the line. The wait for turns also used up the 10 s that a client has for its headers.
- **Fix:** Only a connection that has sent over 400 lines takes turns, and its deadline moves by the time that it waits. All 1,000 are served in 0.4 s.
- **Test:** `TestNoClientIsDroppedForItsHeaders`. `TestHugeHeadersWithNoCredentialTakeTurns` now floods with lines, where it sent zeros.
- **Cost:** A flood's connections stay open for longer, within the lobby's bounds.
