# X10402: under `llama3_json`, a streamed JSON answer with a `name` failed

- **Found by:** a check of clients, on real vLLM 0.10.2, with tools on offer and no fault. 0.6.0 gave a false call.
- **How it showed:** `{"name": "Bob", "age": 30}` always ended in `answer_failed`. Unstreamed, it came as text.
- **Cause:** The streaming parser opens a call for any JSON with a name. The gate took a reread's text only if the stream had opened no call.
- **Fix:** It also takes whole JSON with a `name`, if the stream's calls had no arguments and named no tool on offer.
- **Left:** With `stream_unsafe` the client already has that call, so the answer still fails. So does one whose `name` is a tool's.
- **Test:** `TestJSONWithANameThatIsNoToolsComesAsText`, and `checkPlainJSON` on real vLLM.
