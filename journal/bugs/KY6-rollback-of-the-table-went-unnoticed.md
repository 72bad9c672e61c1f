# A rollback of the key table went unnoticed

**Found by** reading this journal against the guarantees. It was not shown on separate processes.

**How it would show.** A key that was answered just before all controllers were restored gets another answer.

**Cause.** A restarted table serves once a router vouches for it. A router that had been cut off vouched, though others had had answers since. And a router's count of answers was never compared with the leader that it came from, whose memory a snapshot may have restored.

**Fix.** A router abstains once most gates fall silent to it, or if the leader goes on planning for 3 s after it last heard the table. A leader closes for 2 minutes if a router has seen more of its own answers than it has.

**What is still open.**

- A router that is cut off together with most gates sees just what it would if the controllers had lost power. Abstaining then would close the table for 2 minutes after every such restart.
- If the controllers' memory is restored and no router that saw the answers survives, no node that talks to the table knows of them.
- Routers of 0.5.0 do not use the table, so nothing here reaches one that runs on in an upgrade, or a site that goes back.

**Tests.** `TestARouterKnowsWhetherTheTableMayHaveServedOthersWithoutIt`, `TestARouterThatHasAbstainedDoesNotVouchForARestartedTable`, `TestALeaderThatHasLostItsOwnAnswersCloses`. `TestARollbackIsNoticedThoughTheOnlyWitnessMissedItsAnswers` shows the first open case.

**Cost.** If all controllers restart while most gates are silent to every router, callers' keys are refused for 2 minutes.
