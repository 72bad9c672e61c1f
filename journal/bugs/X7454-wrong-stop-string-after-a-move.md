# X7454: of two stop strings that span a move, the wrong one ends the answer

- **Found by:** a lead from the check of 0.6.0's connectors.
- **How it showed:** With `include_stop_str_in_output`, the text ended at another stop string than vLLM's own would.
- **Cause:** The gate took the last in the request's list that matched, and vLLM takes the first.
- **Fix:** The gate takes the first.
- **Test:** `TestOfTwoStopStringsThatSpanAMoveTheFirstListedEndsTheAnswer`, with a mock engine. It was seen to fail without the fix.
- **Cost:** None.
