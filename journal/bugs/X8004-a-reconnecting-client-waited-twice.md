# X8004: a client that reconnected before any text waited twice

- **Found by** CI's audit of a shortfall. [X7601's fix](X7601-link-fails-as-an-answer-changes-hands.md) made it.
- **How it showed.** A client with its own key left two routers before its first token, which then came up to 0.05 s late, in 6 of 8 runs. Before that fix it was on time in 4 of 4.
- **Cause.** Such a client waited 0.1 s at the gate, to leave time for another's move. It then took its turn in the key table, and waited 0.1 s again for the same reason.
- **Fix.** One that must take its turn waits only after that.
- **Test.** `TestAClientWithNoTextThatReconnectsLeavesTimeForAMoveOnlyOnce`, which was seen to fail without the fix. In `TestPromises -plan short -timing`, that token now comes after 0.27 to 0.33 s in 8 runs, where it took 0.57 to 0.64, and about 0.4 before X7601's fix.
- **Cost.** Such a client can take the turn from a first one whose link has only just broken. That one then waits for the whole answer.
