# X3708: the tool runner of Anthropic's SDK always got a 400

**Found by** the third check of clients and connectors.

**How it showed.** `beta.messages.toolRunner` of the Node SDK 1.25.0 failed on its first request, with default settings.

**Cause.** It asks the server to keep the conversation, with `thread`. That was rejected with a plain 400. No test used the runner.

**Fix.** The rejection has the `error_code` at which the runner goes on without a thread. Ignoring the field would have failed the second request, which then holds only the newest turn.

**Test.** `TestEveryAPIOnTheSimulator`, with `anthropic-runner`.

**Cost.** One rejected request at the start of each run of the loop.
