# Parallel tool results reached the model swapped

**Found by** the client check, on real llama.cpp.

**How it showed.** Two balances, returned in another order than their calls, gave the same prompt as the opposite balances in order.

**Cause.** The APIs pair a result with its call by id. Most templates show no ids, and results were passed on as they came.

**Fix.** Chat puts each result in the place of its call, so this holds for all three APIs. A call with no result gets a note if a later call has one. Results with no id stay as they are. The note for an attachment names its call, and calls that share an id are answered in turn.

**Test.** `TestEachResultStandsInThePlaceOfItsCall`, `TestResultsStandInTheOrderOfTheirCalls`.

**Cost.** One more walk through the messages of a request that has tool results. With ids of over 62 bytes it goes through the full text, since the outline cuts long strings: `TestResultsWithLongIDsThatBeginAlikeStandInTheOrderOfTheirCalls`.
