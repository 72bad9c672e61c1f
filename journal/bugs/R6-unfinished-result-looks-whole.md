# An unfinished Responses tool result looked whole

**Found by** the client check.

**How it showed.** `in_progress` and `incomplete` gave the same prompt as `completed`.

**Cause.** The notes had only the words of Messages, and the rule for Responses ignored `status`.

**Fix.** Every kind of result carries its status, and each word has a note.

**Test.** `TestTheModelIsToldOfAnUnfinishedResult`.

**Cost.** A result's `status` that the API does not have got a 400, until [X808](X808-result-status-refused.md).
