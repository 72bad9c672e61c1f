# A chat tool call had no `arguments`

**Found by** the client check, on a mock.

**How it showed.** For a tool with no parameters, an engine streamed only the name. Chat clients got no `arguments`, and threw.

**Cause.** Only the translation to Responses and Messages filled them in.

**Fix.** The gate gives `{}` when the choice ends, and the translation's copy of that rule is gone.

**Test.** `TestNoCallIsInventedMergedOrPassedOffAsWhole`.

**Cost.** None.
