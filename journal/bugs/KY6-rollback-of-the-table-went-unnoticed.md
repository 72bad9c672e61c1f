# A rollback of the key table went unnoticed

**Found by** reading this journal against the guarantees. It was not shown on separate processes.

**How it would show.** A key that was answered just before all controllers were restored gets another answer.

**Cause.** A restarted table serves once a router vouches for it. A router that had been cut off vouched, though others had had answers since. And a router's count of answers was never compared with the leader that it came from, whose memory a snapshot may have restored.

**Fix.** A router abstains once most gates fall silent to it, or if the leader goes on planning for 3 s after it last heard the table. A leader closes for 2 minutes if a router has seen more of its own answers than it has.

A router also abstains unless it has known of every controller throughout, by its statuses or by refused connections. `TestARouterThatHeardOnlySilenceDoesNotVouch` and `TestARollbackIsNoticedThoughTheOnlyWitnessMissedItsAnswers` were seen to fail without that.

**What is still open.**

- Behind a firewall that refuses connections, a router sees just what it would if the controllers were stopped. Abstaining then would close the table for 2 minutes after every restart of a lone controller.
- If the controllers' memory is restored and no router that saw the answers survives, no node that talks to the table knows of them.
- Routers of 0.5.0 do not use the table, so nothing here reaches one that runs on in an upgrade, or a site that goes back.

**Tests.** `TestARouterKnowsWhetherTheTableMayHaveServedOthersWithoutIt`, `TestARouterThatHasAbstainedDoesNotVouchForARestartedTable`, `TestALeaderThatHasLostItsOwnAnswersCloses`. `TestARouterBehindAFirewallThatRefusesDoesNotVouch` and `TestARollbackOfMemoryIsNoticedWithNoSurvivingRouter` show the first two open cases.

**Cost.** If all controllers restart while any of them, or most gates, is silent to every router, callers' keys are refused for 2 minutes. That includes a loss of power, and the replacement of all their pods.
