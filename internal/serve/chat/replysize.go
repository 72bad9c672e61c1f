package chat

import (
	"cmp"
	"net/http"

	"github.com/tidwall/gjson"
)

// An embedding is taken to have as many dimensions as the largest common models give, unless the request says otherwise.
const (
	assumedDimensions = 4096
	floatBytes        = 22
	base64Bytes       = 6
)

const (
	// assumedTokens stands for the length of an answer that has no cap.
	assumedTokens = 8192
	// eventBytes is about what a kept event costs without scores, and recordBytes the part of that which is not its data.
	eventBytes, recordBytes = 384, 128
	// scoreBytes is about one token's text, bytes and logprob.
	scoreBytes = 100
	// vocabularyTokens is about the most that a model has.
	vocabularyTokens = 1 << 18
)

// scores counts the logprobs that a request asks for with each token of its answer, and of its prompt.
type scores struct{ answer, prompt int }

func readScores(top Fields, detailed bool) (asked scores) {
	alternatives := func(value gjson.Result) int {
		if value.Num < 0 { // vLLM's "all"
			return vocabularyTokens
		}
		return min(tokenCount(value), vocabularyTokens)
	}
	if detailed {
		asked.answer = 1 + max(alternatives(top["top_logprobs"]), alternatives(top["logprobs"]), alternatives(top["n_probs"]))
	}
	if top["echo"].Bool() {
		asked.prompt = asked.answer
	}
	if given(top["prompt_logprobs"]) {
		asked.prompt += 1 + alternatives(top["prompt_logprobs"])
	}
	return asked
}

// ReplyBytes is about the most that the answer will hold beyond its text, if the request alone tells. Otherwise it is 0.
// Text needs no estimate: it takes far more of its engine's memory than of a gate's or a router's.
func (r *Request) ReplyBytes() int {
	if r.Endpoint == Embeddings {
		return r.embeddingBytes()
	}
	events := 0
	switch {
	case r.Stream && r.detailed:
		events = r.Choices
	case r.Stream: // all but the first choice are held back
		events = r.Choices - 1
	}
	tokens := min(cmp.Or(r.MaxTokens, assumedTokens), MaxAnswerBytes)
	answerBytes := tokens * (events*eventBytes + r.Choices*r.scores.answer*scoreBytes)
	promptBytes := r.PromptTokens * r.Choices * r.scores.prompt * scoreBytes
	return min(answerBytes+promptBytes, MaxAnswerBytes)
}

func (r *Request) embeddingBytes() int {
	dimensions := min(cmp.Or(tokenCount(r.field("dimensions")), assumedDimensions), 16*assumedDimensions)
	if r.field("encoding_format").Str == "base64" {
		return r.inputs * dimensions * base64Bytes
	}
	return r.inputs * dimensions * floatBytes
}

// KeptBytes is about what the answer holds.
func (a *Answer) KeptBytes() int {
	return a.keptBytes - a.shedBytes + len(a.body) + recordBytes*(len(a.events)+len(a.wordless)+len(a.tail))
}

// ReplyTooLarge returns the error for a request whose reply cannot be held. Another instance would give the same.
func ReplyTooLarge(limitBytes int) *Error {
	return Errorf(http.StatusRequestEntityTooLarge, "answer_too_large", "the answer is larger than the limit of %d MiB: "+
		"ask for fewer inputs or logprobs, or for embeddings in base64", limitBytes>>20)
}
