# An empty last turn made a prefill

**Found by** the client check.

**How it showed.** With a last user turn of `content: []`, the model went on with its earlier answer.

**Cause.** The empty turn was dropped, which left the assistant's as the last.

**Fix.** An empty user turn after the assistant's is kept. An empty last turn of the assistant's is dropped, since a template has nothing in it to continue.

**Test.** `TestOnlyALastAnswerThatSaysSomethingIsContinued`.

**Cost.** None.
