# X9306: a second client restarted an answer while every gate was silent

- **Found by** the record of clients' requests.
- **How it showed.** All gates were paused for 12 s. Of 6 first clients through `connect`, 3 got `answer_failed`, since their key's second client had started afresh.
- **Cause.** A router that hears no gate sends the first client on, so that one renews nothing. The second took 10 s of that for its having left.
- **Fix.** Time in which the router hears no gate does not count toward those 10 s, until the run has been out of reach for 30 s.
- **Test.** `TestASecondClientLeavesTheAnswerToTheFirstWhileEveryGateIsSilent` failed without the fix. On separate processes, 0 of 12 clients now fail.
- **A waiting client with text** was left out at first, and 7 of 20 clients failed when it moved the answer from less than the holder had. `TestAWaitingClientWithTextLeavesTheAnswerToItsHolderWhileEveryGateIsSilent` failed before it was included, and 0 of 20 now fail.
- **Cost.** If the first client has really left and every gate stays silent, the second reaches a peer after 30 s, not 10.
