package chat

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// The codes that programs act on. Others only describe.
const (
	// CodeOverloaded and CodeUnavailable are refusals: no work has started.
	CodeOverloaded  = "overloaded"
	CodeUnavailable = "unavailable"
	// CodeInterrupted means that this router cannot finish the answer, though another may.
	CodeInterrupted = "answer_interrupted"
	// CodeFailed means that no router can finish the answer.
	CodeFailed = "answer_failed"
)

// HeaderDistant is set on an answer or on /readyz to say that this router is short of CPU or its network is slow,
// congested, lossy or divided, and another may be quicker.
const HeaderDistant = "Ebbgate-Distant"

// HeaderWaited is set on a repeat, or after a busy router, to give the milliseconds since the client
// last got any of the answer, or first asked for it.
const HeaderWaited = "Ebbgate-Waited-Ms"

// These headers concern work that can wait.
const (
	// HeaderAge is set on every try but the first, to give the milliseconds since the first was sent. They count against may_wait_s.
	HeaderAge = "Ebbgate-Age-Ms"
	// HeaderQueued is set on the response to a request that has waited, to give the milliseconds.
	HeaderQueued = "Ebbgate-Queued-Ms"
	// HeaderMayWait is set on the description of one model, to give the milliseconds that the caller's requests for it may wait.
	HeaderMayWait = "Ebbgate-May-Wait-Ms"
	// HeaderMayRunIn is set on responses to an API key that may run at other sites, to give its may_run_in. On a request, it narrows that.
	HeaderMayRunIn = "Ebbgate-May-Run-In"
	// HeaderArea goes with HeaderMayRunIn, to give this site's area.
	HeaderArea = "Ebbgate-Area"
	// HeaderCaller is set on responses, to give the CallerID of the API key or tenant that the router went by.
	HeaderCaller = "Ebbgate-Caller"
	// HeaderContext is set on responses to an API key that may run at other sites, to give each pool's longest context, as in large=8192&small=4096.
	// On a request, it has a site with a shorter one refuse, unless the answer is sure to fit.
	HeaderContext = "Ebbgate-Context-Tokens"
	// HeaderStreamUnsafe is set on responses to a key with stream_unsafe, so that a client which translates them holds nothing back either.
	HeaderStreamUnsafe = "Ebbgate-Stream-Unsafe"
)

const maxMessageBytes = 2000

// Error is an OpenAI-shaped error, sent as a response or inside a stream.
type Error struct {
	// repeatable is set if an idempotency key makes a repeat safe, and it may succeed.
	repeatable bool
	Status     int
	Code       string
	Param      string
	Message    string
	// Reason, if set, says more exactly than Code why a router has refused the request or not finished it.
	Reason wire.Reason `cbor:",omitempty"`
	// RetryAfter, if set, is how long a refused client should wait.
	RetryAfter time.Duration
	// Worked says that an engine gave this error in mid-answer, when it is too late to reject the request.
	Worked bool
	// InStream says that it came as an event, after a 200.
	InStream bool `cbor:",omitempty"`
	// Final says that the client has been sent something that no other run could put right.
	Final bool `cbor:",omitempty"`
	// Unexplained says that the engine broke off without a word, and that the gate found no fault with its output.
	Unexplained bool `cbor:",omitempty"`
}

// Errorf returns an Error with any status and code.
func Errorf(status int, code, format string, args ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

// Invalid returns the 400 for a bad request field.
func Invalid(param, format string, args ...any) *Error {
	err := Errorf(http.StatusBadRequest, "invalid_request", format, args...)
	err.Param = param
	return err
}

// UnknownModel returns the 404 for a model that names no class.
func UnknownModel(model string, known []string) *Error {
	err := Errorf(http.StatusNotFound, "model_not_found",
		"unknown model %.80q: use one of %s", model, strings.Join(known, ", "))
	err.Param = "model"
	return err
}

// Overloaded returns the 429 refusal. The caller jitters retryAfter: clients add none.
func Overloaded(message string, retryAfter time.Duration) *Error {
	return &Error{Status: http.StatusTooManyRequests, Code: CodeOverloaded, Message: message, RetryAfter: retryAfter}
}

// Unavailable returns the 503 refusal.
func Unavailable(message string, retryAfter time.Duration) *Error {
	return &Error{Status: http.StatusServiceUnavailable, Code: CodeUnavailable, Message: message, RetryAfter: retryAfter}
}

// Interrupted returns the error for an accepted request that this router cannot finish.
func Interrupted(format string, args ...any) *Error {
	return Errorf(http.StatusBadGateway, CodeInterrupted, format, args...)
}

// Failed returns the error for an accepted request that no router can finish.
func Failed(format string, args ...any) *Error {
	return Errorf(http.StatusBadGateway, CodeFailed, format, args...)
}

// Because sets the error's Reason, and returns the error.
func (e *Error) Because(reason wire.Reason) *Error {
	e.Reason = reason
	return e
}

// Bug returns the error for a request whose body or answer has made the code that reads it panic. Any other node would do the same.
func Bug() *Error {
	err := Failed("this request met a bug in Ebbgate, which the operator's log describes")
	err.Final = true
	return err
}

func (e *Error) Error() string { return e.Message }

// ClientFault reports whether the request itself was rejected, so that another
// instance would reject it too.
func (e *Error) ClientFault() bool {
	return e.Status == http.StatusBadRequest || e.Status == http.StatusRequestEntityTooLarge ||
		e.Status == http.StatusUnprocessableEntity
}

// InDoubt reports whether the blame on the request holds only if its engine is still alive.
// Older vLLM gives every error in a stream the code 400, even that of its own death.
func (e *Error) InDoubt() bool { return e.ClientFault() && e.InStream && e.Code != CodePastContext }

// Refusal reports whether no work was started and a later try may succeed.
func (e *Error) Refusal() bool {
	return e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable
}

// For returns the error as a request's client must get it. The Vercel AI SDK ignores X-Should-Retry and repeats
// every 5xx, so a request that crashes engines would do so three times.
func (e *Error) For(request http.Header) *Error {
	if e.Code == CodeInterrupted && request.Get(HeaderIdempotencyKey) != "" {
		keyed := *e
		keyed.repeatable = true
		return &keyed
	}
	if e.Code != CodeFailed || !strings.Contains(request.Get("User-Agent"), "ai-sdk/") {
		return e
	}
	final := *e
	final.Status = http.StatusFailedDependency
	return &final
}

// Write sends the error as the whole response.
func (e *Error) Write(w http.ResponseWriter) {
	e.SetHeaders(w.Header())
	w.WriteHeader(e.Status)
	_, _ = w.Write(append(e.JSON(), '\n')) // the client has gone: nobody is left to tell
}

// SetHeaders sets those of the error's response. The official clients would
// silently repeat any 409 or 5xx; only a refusal, or the interruption of a keyed request, is marked as safe for that.
func (e *Error) SetHeaders(header http.Header) {
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("X-Should-Retry", strconv.FormatBool(e.Refusal() || e.repeatable))
	if e.RetryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(int(math.Ceil(e.RetryAfter.Seconds()))))
		header.Set("Retry-After-Ms", strconv.FormatInt(max(1, e.RetryAfter.Milliseconds()), 10))
	}
}

// Event returns the in-stream form, which all official clients raise. No [DONE] follows it.
func (e *Error) Event() []byte { return sse.Append(nil, nil, e.JSON()) }

// JSON returns the error's body.
func (e *Error) JSON() []byte {
	const framingBytes = 160
	body := appendQuoted(append(make([]byte, 0, len(e.Message)+framingBytes), `{"error":{"message":`...), e.Message)
	body = append(appendQuoted(append(body, `,"type":`...), e.Kind()), `,"param":`...)
	if e.Param == "" {
		body = append(body, "null"...)
	} else {
		body = appendQuoted(body, e.Param)
	}
	body = appendQuoted(append(body, `,"code":`...), e.Code)
	if e.Reason != "" {
		body = appendQuoted(append(body, `,"ebbgate_reason":`...), string(e.Reason))
	}
	return append(body, "}}"...)
}

// Kind is the error's type, in OpenAI's words.
func (e *Error) Kind() string {
	switch {
	case e.Status == http.StatusUnauthorized:
		return "authentication_error"
	case e.Status == http.StatusForbidden:
		return "permission_error"
	case e.Status == http.StatusTooManyRequests:
		return "rate_limit_error"
	case e.Status >= http.StatusInternalServerError:
		return "server_error"
	}
	return "invalid_request_error"
}

// CodePastContext is OpenAI's code for a request that does not fit the model's context.
const CodePastContext = "context_length_exceeded"

// pastContext matches vLLM's, llama.cpp's and SGLang's words for that, of a prompt or of a cap. None has a code for it.
var pastContext = regexp.MustCompile(
	`maximum (context|model) length|context size|model's context length|max_model_len|supports at most \d+ completion tokens`)

// ParseError reads an engine's or a router's error body. Inside a stream, pass
// status 0: engines put theirs in the code. An engine's message may quote the
// prompt, so it is for the client and not for logs.
func ParseError(status int, body []byte) *Error {
	err := &Error{Status: status, InStream: status == 0, Code: "engine_error", Message: "the engine reported an error"}
	var detail gjson.Result
	if checkJSON(body) == nil {
		detail = gjson.ParseBytes(body)
	}
	if nested := detail.Get("error"); nested.Exists() { // older vLLM does not nest
		detail = nested
	}
	if message := detail.Get("message").Str + detail.Str; message != "" {
		err.Message = strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], "") // the cut may split a character
	}
	err.Param, err.Reason = detail.Get("param").Str, wire.Reason(detail.Get("ebbgate_reason").Str)
	code := detail.Get("code")
	if code.Str != "" {
		err.Code = code.Str
	} else if pastContext.MatchString(err.Message) {
		err.Code = CodePastContext
	}
	if err.Status == 0 {
		err.Status = http.StatusBadGateway
		if code.Num >= 400 && code.Num < 600 {
			err.Status = int(code.Num)
		}
	}
	return err
}

func quote(text string) []byte { return appendQuoted(nil, text) }

// appendQuoted gives what encoding/json does. Most names and messages need no escape, and are only copied.
func appendQuoted(to []byte, text string) []byte {
	for _, c := range []byte(text) {
		if special[c] || c > '~' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // a string always encodes
			return append(to, quoted...)
		}
	}
	return append(append(append(slices.Grow(to, len(text)+2), '"'), text...), '"')
}
