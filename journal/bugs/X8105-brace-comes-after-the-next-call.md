# X8105: a call's last brace came after the next call

- **Found by:** a check of clients and tool calls, on real vLLM 0.10.2.
- **How it showed:** openai-python reported the first of two calls as done, with broken JSON.
- **Cause:** The gate sent every missing brace in the last chunk, and that client takes a call for whole once the next begins.
- **Fix:** Unless only the last call lacks its end, the held calls are sent anew, each whole and in a chunk of its own. A first fix put them in the chunk with the finish, and that client then never reported the last as done.
- **Test:** `TestAnAnswerThatIsCutOffKeepsEveryWholeCall`, seen to fail without either fix.
- **Cost:** None. With `stream_unsafe` the next call has been sent, so the brace still follows it.
