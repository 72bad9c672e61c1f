// Ask one question with the official Node client, and print what it saw as JSON lines.
// The request is the first argument. The address and key come from the environment.
import OpenAI from "openai";

/** @param {object} fields */
function report(fields) {
  console.log(JSON.stringify(fields));
}

/** @type {OpenAI.ChatCompletionCreateParamsStreaming} */
const request = JSON.parse(process.argv[2]);
const stream = new OpenAI().chat.completions.stream(
  { ...request, stream_options: { include_usage: true } },
  { headers: { "Idempotency-Key": crypto.randomUUID() } },
);
stream.on("content", (delta) => report({ delta }));
report({ whole: await stream.finalChatCompletion() });
