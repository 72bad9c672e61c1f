# X10014: a router that alone loses a peer fails its answers there that cannot move (open)

- **Found by:** the check of [X10013](X10013-a-woken-router-gives-up-a-run-at-a-peer.md)'s fix. It was there before that fix.
- **How it shows:** One of two home routers lost its links to the peer for 5 s. A `stream_unsafe` JSON answer at that peer ended in `answer_failed` after about 3 s. Killing that router instead failed none.
- **Cause:** By reading, a router hands a client on only if it is cut off from its own gates.
- **Why it stays:** No fix was built. A router cannot tell its own lost link from a dead peer, so `answer_interrupted` here would keep every client of a dead peer trying for 30 s.
- **Test:** `TestARouterThatReachesNoPeerLetsAClientSeekItsRunAtAnother`, expected to fail.
