# An answer with no call met `tool_choice: required`

**Found by** reading the code that judges tool calls.

**How it showed.** An engine that wrote only text ended with a 200 and `stop`.

**Cause.** Only choices that had begun a call were judged.

**Fix.** Such a choice fails its run, unless a limit or one of the client's stop strings ended it. At the cap it says `length`.

**Test.** `TestAnAnswerWithoutTheRequiredCallDoesNotLookSound`.

**Cost.** On an engine that does not enforce the choice, such a request is run again and may end in `answer_failed`.
