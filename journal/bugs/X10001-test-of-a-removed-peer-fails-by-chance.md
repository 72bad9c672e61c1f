# X10001: the test of a removed peer failed by chance (fixed)

- **Found by:** CI, on a release's final commit, after many runs that had passed.
- **How it showed:** `TestARemovedPeerIsRefusedOnItsOpenConnection` got the refusal of a handshake, where it expects the reason that an open connection is given. The peer was refused either way, so the product was right.
  With twelve copies on four cores, 13 of 3,600 runs failed.
- **Cause:** There were two races, both in the test's setup.
  - A first call goes to all three controllers, and returns with the leader's reply. A follower's handshake could still be going on when the test removed the peer. Its refusal made the client close every idle connection, the leader's too.
  - With only the leader listed, 1 of 30,000 runs still failed. After a 403 the client tries once on a new connection. net/http can read that handshake's refusal, close the connection, and report its own failed write. The client then asks every controller afresh.
    The first guess, a reset from the server, was wrong. Logging each try's error showed "use of closed network connection", once in 40,648.
- **Fix:** The client knows only the leader, the test goes on only once net/http has kept the connection, and the test's connection hides failed writes. The assertion is the same.
  The product was left alone: a second try that fails in another way may have had an effect, so it must not be reported as a refusal.
- **Test:** the same one. It still fails if the server does not check each request against the config, or if the client drops the first reason.
- **Cost:** none.
