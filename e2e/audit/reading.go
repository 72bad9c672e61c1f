package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// reading is an answer on its way in.
type reading struct {
	*run
	Answer
	request            *Request
	content, arguments strings.Builder
	tokens             int
}

// message is a whole message, or a stream's delta.
type message struct {
	Role, Content string
	ToolCalls     []struct{ Function struct{ Arguments string } } `json:"tool_calls"`
}

// apiError is an error in OpenAI's shape.
type apiError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

// take adds a chunk or a whole response from the router. It returns an *apiError if that is what the data holds.
func (r *reading) take(data []byte, router int) error {
	var reply struct {
		ID, Model string
		Choices   []struct {
			Delta, Message *message
			FinishReason   string `json:"finish_reason"`
		}
		Usage *Usage
		Error *apiError
	}
	if err := json.Unmarshal(data, &reply); err != nil {
		return &apiError{"not_json", fmt.Sprintf("%q", data)}
	}
	if reply.Error != nil {
		return reply.Error
	}
	r.IDs, r.Models = withValue(r.IDs, reply.ID), withValue(r.Models, reply.Model)
	if reply.Usage != nil {
		r.Usages = append(r.Usages, *reply.Usage)
	}
	for _, choice := range reply.Choices {
		r.takeMessage(choice.Delta)
		r.takeMessage(choice.Message)
		if choice.FinishReason != "" {
			r.Finishes++
		}
	}
	if r.request.Stream && r.tokens == r.request.OutputTokens-1 {
		announce(r.lastToken, router)
	}
	return nil
}

func (r *reading) takeMessage(m *message) {
	if m == nil {
		return
	}
	if m.Role != "" {
		r.Roles++
	}
	for _, call := range m.ToolCalls {
		r.arguments.WriteString(call.Function.Arguments)
	}
	if m.Content != "" {
		r.Chunks = append(r.Chunks, Chunk{r.nowS(), r.tokens})
		r.content.WriteString(m.Content)
		r.tokens += strings.Count(m.Content, " ")
	}
}

func (r *reading) end(outcome Outcome, err error) {
	r.Outcome = outcome
	if err != nil {
		r.Error = err.Error()
	}
}

func withValue(values []string, value string) []string {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
