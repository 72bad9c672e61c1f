package traffic

import "github.com/ebbgate/ebbgate/internal/lab/larkspur"

// BytesPerToken is the size of a token of text, unless a scenario or trace says otherwise.
const BytesPerToken = 4

// Arrival is one request that a client sends.
type Arrival struct {
	// Index counts arrivals from 0. At a site of a fleet it starts at a multiple of IndexesPerSite.
	Index int
	AtS   float64
	Class larkspur.Class
	// PromptTokens is the engine's count. A router sees only PromptBytes, the size of the text.
	PromptTokens int
	PromptBytes  int
	// OutputTokens is the answer's true length, before MaxTokens caps it. Only engines may know it.
	OutputTokens int
	// ToolCallTokens of the last of those are a call that the engine withholds until it is whole.
	// A router sees only that the request offers tools.
	ToolCallTokens int
	// MaxTokens is 0 when the client sends none.
	MaxTokens int
	// Effort is the request's reasoning_effort, or empty.
	Effort string
	// Session is the conversation's key, or empty.
	Session string
	// Pauses is set if the turn is sent PauseS after its conversation's last answer ends. AtS then only orders it; see FollowUps.
	Pauses bool
	PauseS float64
	// Key names the API key that sends it. Empty is the drill's own.
	Key string
	// SystemPrompt names the request's system prompt, or is empty if it has none.
	SystemPrompt string
	// SystemTokens of PromptTokens are that prompt's, and so the same in every request that has it. 0 is too few to matter.
	SystemTokens int
	// User is its end user, or empty.
	User string
	// ExpectedTokens is its caller's hint of the answer's length, or 0.
	ExpectedTokens int
	// MayRunIn and MayWaitS are its key's settings of those names.
	MayRunIn larkspur.Residency
	MayWaitS float64
	// NeverDowngrade is set for a logged request that had to stay in its class's first pool.
	NeverDowngrade bool
	// Retired is set for a logged request whose own class the site no longer has. Class is then one of the model that served it.
	Retired bool
	// Router is the one that the client tries first.
	Router int
}

// ClassAs is the class to replay it in, if its own is known as class.
func (a Arrival) ClassAs(class larkspur.Class) larkspur.Class {
	if a.NeverDowngrade && class == larkspur.ClassFlex {
		return larkspur.ClassLarge
	}
	return class
}

// EstimatedTokens is what the size of its text suggests, to someone who knows nothing of its sender.
func (a Arrival) EstimatedTokens() int { return (a.PromptBytes + BytesPerToken - 1) / BytesPerToken }

// SystemBytes is the size of its system prompt's text.
func (a Arrival) SystemBytes() int { return a.PromptBytes * a.SystemTokens / max(a.PromptTokens, 1) }

// AnswerTokens is the length of the complete answer.
func (a Arrival) AnswerTokens() int {
	if a.MaxTokens > 0 {
		return min(a.OutputTokens, a.MaxTokens)
	}
	return a.OutputTokens
}

// ReasoningTokens is how many of the answer's first tokens are reasoning.
func (a Arrival) ReasoningTokens() int {
	if a.Effort == "" || a.Effort == "none" {
		return 0
	}
	return min(a.OutputTokens*4/5, a.OutputTokens-a.ToolCallTokens, a.AnswerTokens())
}

// HeldTokens is how many of the answer's last tokens are a tool call, once MaxTokens has cut it.
func (a Arrival) HeldTokens() int {
	return max(0, a.AnswerTokens()-(a.OutputTokens-a.ToolCallTokens))
}
