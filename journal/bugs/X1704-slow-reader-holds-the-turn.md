# X1704: one key's slow reader stopped other keys' Responses streams

**Found by** the check of the fixes to memory. The engine was a mock.

**How it showed.** On a router of 512 MiB, two keys' long streams with logprobs stood for 38 s, until a third key's had been read.

**Cause.** One stream at a time may grow past the router's budget. It took the others' room, and kept its turn while its client read slowly.

**Fix.** While one key has the turn, the others may grow within their shares until the total is an eighth past the budget. Their longest pause is now 0.1 s.
To pass the turn on from a slow client would leave nothing to bound the memory.

**Test.** `TestOneKeysTurnLeavesOthersRoomToGrow`.

**Cost.** Such streams can hold an eighth more of a router's memory, and new requests are refused while the budget is full.

**Packing.** Once a stream's logprobs take three quarters of its reservation, the router keeps them compressed, 128 KiB at a time. Made-up scores of 20 alternatives shrink 3.6 times; a real model's were not measured.
16 keys each had a stream of 24,000 tokens with far more logprobs than it reserved for, on a router of 512 MiB. Eight of them stopped reading for 15 s near the end. The engine was a mock, and the two cores were shared.

| | Whole within 90 s | Longest pause of a quick reader | Peak |
|---|---|---|---|
| Before | 6 | 16.5 s | 465 MiB |
| Packed | 16 | 1.1 s | 464 MiB |
| Tried, and not kept: no key waits for another's turn | 16 | None | 946 MiB |

The test is `TestLogprobsThatOutgrowTheirRoomArePackedAndComeBackWhole`. The mock of `TestResponsesLogprobsWithNoCapStayWithinARoutersBudget` now sends noise, since its repeated scores would pack to nothing.
Such a stream costs one compression and four expansions of its logprobs.

**Left.** Packing only moves the bound. Past that total they still wait for the slow client. A Responses stream must repeat all its logprobs at its end, so the waiter needs memory that the slow client holds.
To drop that client would lose an accepted answer, and to set aside every stream's most would refuse nearly all. Only a disk could hold more.
A gate's replay of a long tool call waits in the same way if it is larger than its key's share. Sent in parts, it would die with its gate. `TestOneKeysSlowReaderNeverStopsAnotherKeysStream` is expected to fail.

**Tried, and reverted** (commit "Try keeping packed logprobs in a file"). A stream of 24,000 tokens with 20 alternatives then held 0.4 MB, in place of 14.2, and came back whole. With no directory to write in, it held 14.2 again.
The chart's routers have a read-only root, and one small volume that also holds the saved plan. Nothing bounded the file, a failed read would break an accepted answer, and answers' text would reach a disk.
A bound on the file only moves the wait, and a gate's replays would wait as before.
