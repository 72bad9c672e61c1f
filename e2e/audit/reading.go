//go:build long

package audit

import (
	"fmt"
	"slices"
	"strings"
)

// reading is an answer on its way in.
type reading struct {
	*run
	Answer
	request *Request
	tokens  int
	// ended is set by the event that ends a stream which has no [DONE].
	ended bool
}

// apiError is an error in OpenAI's shape.
type apiError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

// take adds a chunk or a whole response from the router. It returns an *apiError if that is what the data holds.
func (r *reading) take(data []byte, router int) error {
	p, err := r.request.API.decode(data)
	if err != nil {
		return &apiError{"not_json", fmt.Sprintf("%q", data)}
	}
	if p.err != nil {
		return p.err
	}
	r.IDs, r.Models = withValue(r.IDs, p.id), withValue(r.Models, p.model)
	if p.usage != nil {
		r.Usages = append(r.Usages, *p.usage)
	}
	if (p.restart || p.reasoning != "") && r.Text+r.Arguments != "" {
		r.ReasonedAfterText = true
	}
	if p.restart {
		r.Restarts++
		if r.tokens == r.request.ReasoningTokens {
			r.AfterReasoning = append(r.AfterReasoning, len(r.Chunks))
		}
		r.Reasoning, r.tokens = "", 0
	}
	if shown := p.reasoning + p.text; shown != "" {
		r.Chunks = append(r.Chunks, Chunk{r.nowS(), r.tokens})
		r.tokens += strings.Count(shown, " ")
	}
	r.Reasoning += p.reasoning
	r.Text += p.text
	r.Arguments += p.arguments
	r.Roles += p.roles
	r.Finishes += p.finishes
	r.Vectors += p.vectors
	r.ended = p.last
	if r.request.Stream && r.tokens == r.request.tokens()-1 {
		announce(r.lastToken, router)
	}
	return nil
}

// startOver forgets what has come, as a client must whose API has no event ids.
func (r *reading) startOver() {
	r.Answer = Answer{Span: r.Span, Tries: r.Tries, StartedOver: r.StartedOver || r.Roles > 0}
	r.tokens = 0
}

func (r *reading) end(outcome Outcome, err error) {
	r.Outcome = outcome
	if err != nil {
		r.Error = err.Error()
	}
}

func withValue(values []string, value string) []string {
	if value == "" || slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
