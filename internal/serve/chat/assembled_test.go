package chat_test

// assembled is an answer as a client has put it together, in the shape that OpenAI's client gives it.
// With the tag long, that client does the assembling. It takes over two minutes to compile, so a stand-in does it otherwise.
type assembled struct {
	ID, Model string
	Choices   []assembledChoice `json:"choices"`
	Usage     assembledUsage
}

type assembledChoice struct {
	FinishReason string `json:"finish_reason"`
	Message      struct {
		Content   string
		ToolCalls []assembledCall `json:"tool_calls"`
	} `json:"message"`
}

type assembledCall struct {
	ID       string
	Type     string `json:"type"`
	Function struct {
		Name      string `json:"name"`
		Arguments string `json:"arguments"`
	} `json:"function"`
}

type assembledUsage struct {
	PromptTokens, CompletionTokens, TotalTokens int64
	CompletionTokensDetails                     struct{ ReasoningTokens int64 }
}
