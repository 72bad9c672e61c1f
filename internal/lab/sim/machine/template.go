package machine

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// answerToken splits the part of an answer that is being continued: a token is a word, with the space and any marks around it.
var answerToken = regexp.MustCompile(`(?:<think>\n)?\S+ ?(?:\n</think>\n\n)?`)

// render applies the chat template, which is ChatML with thinking blocks. It gives as many tokens as the engine counts.
func render(r *chatRequest) (tokens []string) {
	var text strings.Builder
	prompt, given := r.split()
	for _, m := range prompt {
		text.WriteString("<|im_start|>" + m.Role + "\n" + string(m.Text) + "<|im_end|>\n")
	}
	text.WriteString("<|im_start|>assistant\n")
	conversation, count := []rune(text.String()), countTokens(prompt)
	for n := range count {
		tokens = append(tokens, string(conversation[n*len(conversation)/count:(n+1)*len(conversation)/count]))
	}
	begun := string(given.Text)
	if given.Reasoning != "" && begun != "" {
		begun = "\n</think>\n\n" + begun
	}
	if given.Reasoning != "" {
		begun = "<think>\n" + given.Reasoning + begun
	}
	return append(tokens, answerToken.FindAllString(begun, -1)...)
}

// serveTokenize shows what the template makes of messages, as vLLM's /tokenize does.
func (i *instance) serveTokenize(w http.ResponseWriter, r *http.Request) {
	const vocabulary = 1 << 17
	request, status, err := i.read(w, r)
	if err != nil {
		writeError(w, status, err)
		return
	}
	var reply struct {
		Count   int      `json:"count"`
		Context int      `json:"max_model_len"`
		Tokens  []uint64 `json:"tokens"`
		Strings []string `json:"token_strs"`
	}
	pieces := render(request)
	for _, piece := range pieces {
		reply.Tokens = append(reply.Tokens, xxhash.Sum64String(piece)%vocabulary)
	}
	reply.Count, reply.Context = len(pieces), i.physics.ContextTokens
	if request.ReturnTokenStrings {
		reply.Strings = pieces
	}
	writeJSON(w, http.StatusOK, reply)
}
