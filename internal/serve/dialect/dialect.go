// Package dialect translates OpenAI's Responses API and Anthropic's Messages API to
// chat and back. It works at the edge, so that admission and failover know only chat.
//
// Each API's rule, in its _rules.go file, gives every field's fate. The readers see only requests that have passed it.
package dialect

import (
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// The paths that are translated.
const (
	ResponsesPath = "/v1/responses"
	MessagesPath  = "/v1/messages"
	// CountPath is answered with the length of the prompt, which Whole takes from a chat response's usage.
	CountPath = MessagesPath + "/count_tokens"
)

// dialect is one API's side of one exchange.
type dialect interface {
	rule() *fields.Rule
	// request writes the chat request for the API's own.
	request(top chat.Fields, to *request) *fields.Problem
	errorBody(err *chat.Error) any
	// fits reports whether the API can give a call just as the model wrote it.
	fits(call *block) bool
	// whole is the body of a response that is not streamed.
	whole(r *reply) any

	// These write a stream's events. Blocks come one at a time, and the last of the reply's is the open one.
	begin(r *reply)
	open(r *reply, b *block)
	add(r *reply, b *block, text string, scores logprobs)
	shut(r *reply, b *block)
	end(r *reply)
	keepAlive(r *reply)
	fail(r *reply, err *chat.Error)
}

// Translator translates one request and its response. It is not safe for concurrent use.
type Translator struct {
	dialect dialect
	reply   reply
	repeats chat.Repeats
	// quietSince is when the stream's events paused, or zero while they flow. beatAt is the last heartbeat in that pause.
	quietSince, beatAt time.Time
	// metBug is set once a panic has ended the stream with an error. Nothing may follow that.
	metBug bool
}

// For returns a Translator for a request to path or below it, or nil if that API needs none.
func For(path string) *Translator {
	switch {
	case strings.HasPrefix(path+"/", ResponsesPath+"/"):
		return &Translator{dialect: &responses{}}
	case strings.HasPrefix(path+"/", MessagesPath+"/"):
		return &Translator{dialect: &messages{counts: path == CountPath}}
	}
	return nil
}

// Rule says what becomes of each field of the API's requests.
func (t *Translator) Rule() *fields.Rule { return t.dialect.rule() }

// Request returns the chat request that asks for the same. Fields that the API does not have pass unchanged, as in chat.
func (t *Translator) Request(body []byte) ([]byte, *chat.Error) {
	translated, _, err := t.Translate(body)
	return translated, err
}

// Translate is Request, and also returns the document that it read, for chat's ParseTranslation.
func (t *Translator) Translate(body []byte) ([]byte, chat.Document, *chat.Error) {
	document, err := chat.ReadDocument(body, t.Rule())
	if err != nil {
		return nil, document, err
	}
	top, to := document.Fields, newRequest(document, len(body))
	if problem := t.dialect.request(top, to); problem != nil {
		return nil, document, chat.Rejection(problem)
	}
	if to.sealRoom < 0 {
		return nil, document, chat.Errorf(http.StatusRequestEntityTooLarge, "request_too_large",
			"the sealed reasoning of earlier turns comes to more than this request's limit of %d bytes of JSON: leave some out", unsealedRoom(len(body)))
	}
	t.reply.tools = to.names()
	for name := range repeatedFields {
		t.reply.keptBytes += len(top[name].Raw)
	}
	translated, problem := to.finish(t.Rule(), len(body))
	return translated, document, chat.Rejection(problem)
}

// Whole translates a chat response that is not a stream. It returns an error in place of an answer that the API cannot give.
func (t *Translator) Whole(body []byte) ([]byte, *chat.Error) {
	r := &t.reply
	r.take(noEvents{t.dialect}, gjson.ParseBytes(body), "message")
	if err := r.finish(noEvents{t.dialect}); err != nil {
		return nil, err
	}
	r.out = make([]byte, 0, r.scoreBytes+r.keptBytes)
	r.write(t.dialect.whole(r))
	return append(r.out, '\n'), nil
}

// ErrorBody is the body of a response that is an error.
func (t *Translator) ErrorBody(err *chat.Error) []byte {
	return append(encode(nil, t.dialect.errorBody(err)), '\n')
}

// namingEffort rewords an engine's rejection of chat's reasoning_effort, which the client knows as field. Engines differ in their levels.
func namingEffort(err *chat.Error, field string) *chat.Error {
	if !err.ClientFault() || !strings.Contains(err.Param+err.Message, "reasoning_effort") {
		return err
	}
	return chat.Invalid(field, "%s is a level that this model's engine does not have: use low, medium or high, or leave it out", field)
}

// WriteError sends err as the whole response, in the words of the API at path.
func WriteError(w http.ResponseWriter, path string, err *chat.Error) {
	translator := For(path)
	if translator == nil {
		err.Write(w)
		return
	}
	err.SetHeaders(w.Header())
	w.WriteHeader(err.Status)
	_, _ = w.Write(translator.ErrorBody(err)) // the client has gone: nobody is left to tell
}

// noEvents reads a whole response as a stream of one chunk, and writes no events.
type noEvents struct{ dialect }

func (noEvents) begin(*reply)                         {}
func (noEvents) open(*reply, *block)                  {}
func (noEvents) add(*reply, *block, string, logprobs) {}
func (noEvents) shut(*reply, *block)                  {}
func (noEvents) end(*reply)                           {}
