# X1702, X1705: streams with logprobs waited for each other's replays, some for ever

**Found by** the check of the fixes to memory. The engine was a mock.

**How it showed.** Three Responses streams of 25,000 tokens with 20 alternatives, on nodes of 512 MiB, stood still for good after each client had paused once.
And one key's slow chat readers stopped another key's stream for over 40 s.

**Cause.** A reader that had fallen behind got one replay, charged at four times the whole answer until its router had taken it.
The router kept that stream waiting behind the one that may grow without room, which needed a replay too.

**Fix.** Kept events are replayed in parts of 64 KiB, which are not charged. That goes for a resumed or repeated stream too.
A large tail, reasoning that has restarted, and events of an earlier run or that were dropped, still take one whole replay. So a router's turn also passes on once its holder has had nothing from its gate for 5 s.

**Test.** `TestAReaderOfLogprobsCatchesUpInPartsThatNeedNoRoom`, `TestATurnPassesOnFromAShareThatHasNothingToTake`.

**Cost.** A stream that loses its turn keeps what it holds, so several may be past the router's budget. A slow reader of a whole replay can still delay another one.
