# X9206: a doubted call after a prefill was lost

- **Found by:** a check of clients, on real vLLM 0.10.2.
- **How it showed:** Under `deepseek_r1`, with no fault, the answer ended with `stop` and no call.
- **Cause:** That parser labels the first word after a prefill as reasoning. The gate looked for the end of thinking only in the prompt's last three tokens, so it put tags around that word, and the model went on from a prompt that it had not written.
- **Fix:** With tools and a prefill that has text, a closing tag counts wherever it lies, if it is the prompt's last. A first fix did so with no tools too, where the parser goes on, and so dropped a tag that the model had written.
- **Test:** `TestACallAfterAPrefillIsReadAgainWithNoTagsThatItsModelDidNotWrite` and `TestAMovedAnswerAfterAPrefillKeepsTheClosingTagThatItsModelWrote`, both seen to fail without the fix. The check's four answers now have their call.
- **Cost:** None.
