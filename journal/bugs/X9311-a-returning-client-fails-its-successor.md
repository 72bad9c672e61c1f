# X9311 (open): a client that returns fails its successor

- **Found by** the record of clients' requests. 0.6.0 has it too.
- **How it shows.** A key's answer runs at a peer, and neither of its two clients sends `Ebbgate-Try`. The first hangs up, and the second takes over. The peer falls silent just as the first resumes, which then moves the answer from its shorter text. The second gets `answer_failed`: 6 of 16 clients.
- **Cause.** A client that has been away for under 3 s takes the holder for itself under another name. At home it waits while the controllers hear the run's gate, but nothing vouches for a peer's.
- **At home** it shows if every gate is killed for 4 s and the first client resumes meanwhile: 8 of 8 second clients, and 4 of 8 on 0.6.0. Nothing vouches for a dead gate either. A gate that only falls silent passes on separate processes. In the package's model, with an absence of 2.5 s and a gate that freezes for good, a client failed on 29 of 30 seeds. That was not traced.
- **No fix has been tried.** Waiting for the holder to move first would add that wait to the gap of every lone client that resumes as its peer is lost.
- **Test.** `TestAClientThatReturnsAsItsPeerFallsSilentLetsItsSuccessorMoveFirst` is expected to fail.
