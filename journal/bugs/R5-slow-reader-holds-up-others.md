# R5: one slow reader held up other requests' finished answers

**Found by** the stress check.

**How it showed.** While one client read 46 MB of embeddings at 500 KB/s, its key's reply of 180 KB and another key's of 32 MB each waited 18 s. The router used 115 of its 512 MiB.

**Cause.** A large piece holds its part of an eighth of the memory until its client has read it, and every other large piece waited for that eighth. A gate's replays did the same.

**Fix.** A piece or a replay that does not fit there takes its own key's share of the requests' half. The two now wait 0.0 and 0.5 s.
Passing a reply on in parts would hold less, but one that had begun would then die with its gate.

**Test.** `TestAnAnswerThatNobodyReadsHoldsUpNoOther`, `TestAReplayThatNobodyReadsHoldsUpNoOther`, `TestAnswersWaitAtTheirGateOnceTheirKeysShareIsFull`.

**Cost.** A key whose own clients leave its whole share unread gets 429s, and its further answers still wait. Pieces that are each larger than a key's share still take turns.
