# X9207: the first upgraded machine's answers fail if it dies (open)

- **Found by:** a check of the upgrade from 0.6.0, on simulated engines.
- **How it showed:** One of four gates was upgraded, and then killed. 6 of 50 answers ended in `answer_interrupted`, beside three engines with the same weights. With `--revision`, or all gates upgraded, none did.
- **Cause:** This release's default revision also names the chat template and adapters, and an answer goes on only where the name is at least as long.
- **Why no fix is possible:** A gate of 0.6.0 does not know those facts of its engine, and itself turns down an answer whose revision is longer than its own. Hiding the new part from it would let an answer go on under another template or adapter, and an error is better than that.
  Status warns of an engine that has no heir. Upgrading two machines of each pool first closes the window.
- **Tried, and undone:** Routers let an answer go to a shorter name too, in the commit "Try letting an answer go on under a shorter revision", which calls this bug X9410. Still 4 of 50 answers failed, and the warning was gone.
- **Test:** `TestAnAnswerGoesOnAtAGateThatNamesLessOfItsRevision` is expected to fail.
