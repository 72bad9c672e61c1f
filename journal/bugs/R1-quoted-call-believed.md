# Prose that quoted a tool call became one after a failover

**Found by** the fix of [the failover at a brace](R1-failover-at-brace.md), as the case that it left.

**How it showed.** The client had `An example:`, and the model would not write that word again. From the end it wrote a call's JSON, which Llama 3's parser takes for a call only because it opens the output.

**Cause.** After three overlaps, such a call was believed. Its events are exactly those of a real call after text.

**Fix.** The gate puts the parser on trial. It lets the model end the text in any words, and sends nothing of that. If a call then follows text, the parser finds calls anywhere, and the continuation is made again and believed.
Three trials go from a word earlier, and a fourth from the start. If none shows that, the run fails. Any continuation that has a call after text now counts as the same proof.

| Option | |
|---|---|
| Always an error | Loses real calls on every engine that has not yet served one |
| `tool_choice: none`, if a trial quotes the tool's name | Would give the prose whole, but could send a real call as text |
| More overlaps | Makes the case rarer, and no more |

**Test.** `TestProseThatQuotesACallStaysProseAfterAFailover`, `TestACallAfterTextSurvivesAModelThatNeverWritesTheSameWordAgain`. The second replaces a case of `TestAModelThatNeverWritesTheSameWordAgain`, which believed the call with no proof.

**Cost.** Up to five more requests, after three overlaps have failed. The quoting answer gets one more run elsewhere, and then `answer_failed`.
