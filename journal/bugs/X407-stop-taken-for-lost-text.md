# A complete answer failed if its engine died inside the stop string

**Found by** the check of the fixes to the request path.

**How it showed.** A sampled answer of one word, with `stop: ["</score>"]`, ended in `answer_failed` though the client had all its text.

**Cause.** A continuation that made more than one token and no text was taken for a parser swallowing the text. The stop string's three tokens looked like that.

**Fix.** As many tokens as the longest stop string has bytes may go unseen, if no tools are on offer or the engine's parser has been seen to find a call after text.

**Test.** `TestAStopStringsTokensAreNotTakenForLostText`.

**With tools and any other parser,** the same count could be a short swallowed text, even if the engine names the stop. Once overlaps have failed, the gate asks from the end with no stop strings.
If one then comes as text, the answer ends there, and otherwise it is continued again, four times at most. `TestAOneWordAnswerWithToolsSurvivesAFailoverInItsStopString` shows both; its engine now heeds `stop`.
