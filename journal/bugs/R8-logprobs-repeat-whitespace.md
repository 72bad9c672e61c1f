# Whitespace at a failover was in `logprobs` twice

**Found by** the request-path check, on a mock.

**How it showed.** On a template that trims, a line break that the model wrote again was dropped from the text, and not from `logprobs`.

**Cause.** Text and its details were dropped in different places, and one of them forgot the details.

**Fix.** One step drops the details of whatever bytes were dropped. A token that the client has in part keeps its score, and is spelled as the rest.

**Test.** `TestLogprobsSpellTheTextAcrossASeam`, and `TestAFailoverAtAnyTokenChangesNothingThatTheClientGets`.

**Cost.** None.
