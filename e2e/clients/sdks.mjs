// Use one API through one SDK with its defaults, and print what the SDK made of the answers as JSON.
// The arguments are the client, the task and a cap on tokens. The address and key come from the environment.

const [client, task, cap] = process.argv.slice(2);
const model = "small";
const tokens = Number(cap);
const schema = {
  type: /** @type {"object"} */ ("object"),
  properties: { city: { type: /** @type {"string"} */ ("string") } },
  required: ["city"],
};

/**
 * recite streams an answer, asks for it again whole, and reports both. useTool has a tool called, and sends back its result.
 * @typedef {{streamed: string, reasoning?: string, tokens?: number, whole: string}} Recital
 * @typedef {{recite(): Promise<Recital>, useTool?(): Promise<{name: string, city: unknown}>}} Client
 */

/** @returns {Promise<Client>} */
async function responses() {
  const api = new (await import("openai")).default().responses;
  const request = { model, input: "hi", max_output_tokens: tokens };
  return {
    async recite() {
      let streamed = "";
      const stream = api.stream(request).on("response.output_text.delta", (event) => {
        streamed += event.delta;
      });
      let reasoning = "";
      stream.on("response.reasoning_text.done", (event) => {
        reasoning += event.text;
      });
      let used = 0;
      stream.on("response.incomplete", (event) => {
        used = event.response.usage?.output_tokens ?? 0;
      });
      await stream.done();
      return { streamed, reasoning, tokens: used, whole: (await api.create(request)).output_text };
    },
    async useTool() {
      const tools = [{ type: /** @type {"function"} */ ("function"), name: "weather", parameters: schema, strict: true }];
      const first = await api.stream({ ...request, tools, tool_choice: "required" }).finalResponse();
      const call = first.output.find((item) => item.type === "function_call");
      if (!call) throw new Error("no tool was called");
      await api.create({
        ...request,
        tools,
        input: [{ role: "user", content: "hi" }, call, { type: "function_call_output", call_id: call.call_id, output: "sunny" }],
      });
      return { name: call.name, city: JSON.parse(call.arguments).city };
    },
  };
}

/** @returns {Promise<Client>} */
async function completions() {
  const api = new (await import("openai")).default().completions;
  const request = { model, prompt: "hi\n", max_tokens: tokens };
  return {
    async recite() {
      let streamed = "";
      let used = 0;
      for await (const chunk of await api.create({ ...request, stream: true, stream_options: { include_usage: true } })) {
        streamed += chunk.choices[0]?.text ?? "";
        used = chunk.usage?.completion_tokens ?? used;
      }
      return { streamed, tokens: used, whole: (await api.create(request)).choices[0].text };
    },
  };
}

/** @returns {Promise<Client>} */
async function anthropic() {
  const api = new (await import("@anthropic-ai/sdk")).default().messages;
  const request = { model, max_tokens: tokens, messages: [{ role: /** @type {"user"} */ ("user"), content: "hi" }] };
  return {
    async recite() {
      const stream = api.stream(request);
      const { content, usage } = await stream.finalMessage();
      const whole = (await api.create(request)).content.find((block) => block.type === "text");
      const reasoning = content.map((block) => (block.type === "thinking" ? block.thinking : "")).join("");
      return { streamed: await stream.finalText(), reasoning, tokens: usage.output_tokens, whole: whole?.text ?? "" };
    },
    async useTool() {
      const tools = [{ name: "weather", input_schema: schema }];
      const { content } = await api.stream({ ...request, tools, tool_choice: { type: "any" } }).finalMessage();
      const call = content.find((block) => block.type === "tool_use");
      if (!call) throw new Error("no tool was called");
      await api.create({
        ...request,
        tools,
        messages: [
          ...request.messages,
          { role: "assistant", content },
          { role: "user", content: [{ type: "tool_result", tool_use_id: call.id, content: "sunny" }] },
        ],
      });
      return { name: call.name, city: Object(call.input).city };
    },
  };
}

/**
 * The SDK's own tool loop first asks the server to keep the conversation.
 * @returns {Promise<Client>}
 */
async function anthropicRunner() {
  const api = new (await import("@anthropic-ai/sdk")).default().beta.messages;
  const { betaTool } = await import("@anthropic-ai/sdk/helpers/beta/json-schema");
  return {
    ...(await anthropic()),
    async useTool() {
      let city;
      /** @param {unknown} input */
      const run = (input) => {
        city = Object(input).city;
        return "sunny";
      };
      const tool = betaTool({ name: "weather", description: "The weather", inputSchema: schema, run });
      const messages = [{ role: /** @type {"user"} */ ("user"), content: "hi" }];
      await api.toolRunner({ model, max_tokens: tokens, messages, tools: [tool], tool_choice: { type: "any" }, max_iterations: 2 }).runUntilDone();
      return { name: tool.name, city };
    },
  };
}

/**
 * @param {import("ai").LanguageModel} languageModel
 * @returns {Promise<Client>}
 */
async function vercel(languageModel) {
  const { generateText, jsonSchema, stepCountIs, streamText } = await import("ai");
  // Its OpenAI provider shows only a summary of the reasoning, and asks for one only of models that it knows.
  const providerOptions = { openai: { forceReasoning: true, reasoningSummary: "auto" } };
  const request = { model: languageModel, prompt: "hi", maxOutputTokens: tokens, providerOptions };
  /** @param {{error: unknown}} event */
  const onError = ({ error }) => {
    throw error;
  };
  return {
    async recite() {
      const stream = streamText({ ...request, onError });
      const streamed = await stream.text;
      const [reasoning, usage] = [await stream.reasoningText, await stream.usage];
      return { streamed, reasoning, tokens: usage.outputTokens, whole: (await generateText(request)).text };
    },
    async useTool() {
      const tools = { weather: { inputSchema: jsonSchema(schema), execute: () => "sunny" } };
      const steps = await streamText({ ...request, tools, toolChoice: "required", stopWhen: stepCountIs(2), onError }).steps;
      return { name: steps[0].toolCalls[0].toolName, city: Object(steps[0].toolCalls[0].input).city };
    },
  };
}

/** @type {Record<string, () => Promise<Client>>} */
const clients = {
  responses,
  completions,
  anthropic,
  "anthropic-runner": anthropicRunner,
  "vercel-openai": async () => vercel((await import("@ai-sdk/openai")).openai(model)),
  "vercel-anthropic": async () => {
    const { createAnthropic } = await import("@ai-sdk/anthropic");
    return vercel(createAnthropic({ baseURL: process.env.OPENAI_BASE_URL })(model));
  },
};

const chosen = await clients[client]();
console.log(JSON.stringify(await (task === "recite" ? chosen.recite() : chosen.useTool?.())));

export {};
