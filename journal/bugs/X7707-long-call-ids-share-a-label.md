# X7707: calls whose ids began alike had one label

**Found by** the check of the limit on labels.

**How it showed.** The attachments of two results had the same label, if their calls' ids shared 64 bytes. The model could not tell whose each was.

**Cause.** A label was only the start of an id.

**Fix.** Later ids with the same start are numbered, in the order of their calls.

**Test.** `TestCallsWhoseIDsBeginAlikeLabelTheirAttachmentsApart` (`dialect`), which failed without the fix.

**Cost.** None.
