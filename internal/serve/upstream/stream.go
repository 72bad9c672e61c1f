package upstream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// Stream is one engine run.
type Stream struct {
	body *body
	// events is nil if the reply is one JSON body, which then is the only event.
	events *sse.Reader
	// bodyBytes is the length that the engine declared, or -1.
	bodyBytes, maxBodyBytes int
	done, muted             bool
	stops                   *stopFinder
	stopText                *stopText
	trimmer                 *chat.StopTrimmer
	// laterVectors has the replies for all but the first input of a batch that was sent AsMessages.
	laterVectors *vectorReplies
	// closed, if set, is called by Close.
	closed func()
}

// Call is one request to an engine.
type Call struct {
	Endpoint chat.Endpoint
	// Path, if set, is where the body goes in place of the endpoint's own.
	Path string
	// RequestID, if not empty, goes to the engine's logs, and Trace to its traces.
	RequestID string
	Trace     map[string]string
	// SharedID sends RequestID as it is, since another engine knows the request by that name. The caller has made it unique.
	SharedID bool
	// Rank, if set, is the data-parallel rank that must run it, on an engine that NamesRanks.
	Rank *int
	// Body is chat.Answer's EngineBody.
	Body []byte
	// ForClient is set if that has a client's prompt, and Marked if the prompt came from WithMark.
	ForClient, Marked bool
	// MaxReplyBytes, if set, bounds a reply that is one body, in place of chat.MaxAnswerBytes.
	MaxReplyBytes int
	// Trimmer is chat.Answer's StopTrimmer for that body.
	Trimmer *chat.StopTrimmer
}

// Start starts a run. An error that wraps a *chat.Error is the engine's own answer.
// A client's call first waits for the engine's IsolationProof.
func (e *Engine) Start(ctx context.Context, call Call) (*Stream, error) {
	api, runsModel := chat.EndpointAt(cmp.Or(call.Path, call.Endpoint.Path()))
	if !call.ForClient || !runsModel { // a tokenizer caches nothing
		return e.start(ctx, call)
	}
	isolation, err := e.isolationFor(ctx, &call, api)
	if err != nil {
		return nil, err
	}
	return e.startIsolated(ctx, call, isolation)
}

func (e *Engine) start(ctx context.Context, call Call) (*Stream, error) {
	if call.Endpoint == chat.Completions && e.madeBy(llamaCpp) {
		var err error
		if call.Body, err = llamaCompletion(call.Body); err != nil {
			return nil, err
		}
	}
	text, stops, err := e.inEnginesTerms(ctx, call.Body)
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/json"}, "Accept": {"text/event-stream"}}
	for name, value := range call.Trace {
		header.Set(name, value)
	}
	if call.Rank != nil {
		header.Set(rankHeader, strconv.Itoa(*call.Rank))
	}
	if call.SharedID {
		header.Set("X-Request-Id", call.RequestID)
	} else if call.RequestID != "" {
		// vLLM names its run after this, and clients may reuse an ID.
		header.Set("X-Request-Id", call.RequestID+"."+strconv.FormatUint(e.runs.Add(1), 10))
	}
	response, err := e.send(ctx, http.MethodPost, cmp.Or(call.Path, call.Endpoint.Path()), header, text) //nolint:bodyclose // Close does
	if err != nil {
		return nil, err
	}
	stream := &Stream{
		body: response.Body.(*body), bodyBytes: int(response.ContentLength), maxBodyBytes: cmp.Or(call.MaxReplyBytes, chat.MaxAnswerBytes),
		stops: stops,
	}
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		stream.events, stream.trimmer = sse.NewReader(stream.body), call.Trimmer
		if e.madeBy(llamaCpp) && gjson.GetBytes(text, "[stop]|@flatten|0").Str != "" {
			stream.stopText = &stopText{}
		}
	}
	return stream, nil
}

// Reply makes a call that is not streamed, and returns the engine's body.
func (e *Engine) Reply(ctx context.Context, call Call) ([]byte, error) {
	call.MaxReplyBytes = maxReplyBytes
	stream, err := e.Start(ctx, call)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	reply, err := stream.Next()
	return bytes.Clone(reply), err
}

// Next returns the next event's data, which is valid until the next call. It returns io.EOF at [DONE], and
// chat.ErrNoDone at a clean close. No kind of end says that the answer is whole: chat.Answer's End does.
func (s *Stream) Next() (_ []byte, err error) {
	defer contain.Panic(func() { err = chat.Bug() }) // the stream and its connection are this run's alone
	if s.stops == nil || s.events == nil {
		return s.next()
	}
	if s.stops.found != "" && !s.stops.finished {
		return nil, io.EOF
	}
	data, err := s.next()
	if err != nil {
		return nil, err
	}
	return s.stops.rewrite(data), nil
}

func (s *Stream) next() ([]byte, error) {
	if s.trimmer != nil {
		return s.trimmer.Next(s.read)
	}
	if s.stopText != nil {
		return s.stopText.next(s.read)
	}
	return s.read()
}

func (s *Stream) read() ([]byte, error) {
	if s.done {
		return nil, io.EOF
	}
	if s.events == nil {
		return s.readBody()
	}
	event, err := s.events.Next()
	if err == nil && string(event.Data) == chat.Done {
		s.done = true
		return nil, io.EOF
	}
	if errors.Is(err, io.EOF) {
		return nil, chat.ErrNoDone
	}
	if errors.Is(err, sse.ErrTooLarge) {
		return nil, chat.ReplyTooLarge(sse.MaxEventBytes)
	}
	return event.Data, err
}

// OneBody reports whether the reply is one body. Next reads that into new memory, which its caller may keep.
func (s *Stream) OneBody() bool { return s.events == nil }

// ReplyBytes is the length of a reply that is one body and that Next will read, if the engine has said. Otherwise it is 0.
func (s *Stream) ReplyBytes() int {
	if s.events != nil || s.bodyBytes > s.maxBodyBytes {
		return 0
	}
	return max(s.bodyBytes, 0) + s.laterVectors.size()
}

func (s *Stream) readBody() (body []byte, err error) {
	switch {
	case s.bodyBytes > s.maxBodyBytes:
	case s.bodyBytes >= 0:
		body = make([]byte, s.bodyBytes)
		_, err = io.ReadFull(s.body, body)
	default:
		body, err = io.ReadAll(io.LimitReader(s.body, int64(s.maxBodyBytes)+1))
	}
	if max(s.bodyBytes, len(body)) > s.maxBodyBytes {
		return nil, chat.ReplyTooLarge(s.maxBodyBytes)
	}
	if s.done = true; err == nil && s.laterVectors != nil {
		return s.laterVectors.after(body), nil
	}
	return body, err
}

// Poll gives take the events that have arrived, some 32 KB at most. It waits only for a reply that is one body.
// It returns what Next or take would, or else whether the socket had anything, in which case it may have more.
func (s *Stream) Poll(take func(data []byte) error) (found bool, err error) {
	wire := s.body.conn.wire
	if s.events != nil {
		wire.beginPoll()
		defer wire.endPoll()
	}
	for err == nil {
		var data []byte
		data, err = s.Next()
		if err == nil {
			err = take(data)
		}
	}
	if errors.Is(err, sse.ErrNotYet) {
		return wire.polledBytes > 0, nil
	}
	return false, err
}

// Watch calls look at once and whenever there may be something to Poll, until it is done or Interrupt is called.
// look must Poll until nothing is found. Others may Poll too, but only one at a time.
func (s *Stream) Watch(look func() (done bool)) error {
	if s.events == nil {
		look()
		return nil
	}
	return s.body.explain(s.body.conn.wire.Watch(look))
}

// Interrupt ends Watch. Any goroutine may call it, before Close.
func (s *Stream) Interrupt() { s.body.interrupt() }

// Mute lets events gather without waking Watch, unless they could fill the socket and so stall the engine.
func (s *Stream) Mute(on bool) {
	if s.muted != on {
		s.muted = on
		s.body.conn.wire.Mute(on)
	}
}

// Close stops the run, if it is still going. It does not block, and must not race with Next or Poll.
func (s *Stream) Close() {
	if s.closed != nil {
		s.closed()
	}
	if s.events != nil {
		s.events.Release()
	}
	s.Mute(false) // Even a stream that ends early keeps its connection, if the whole reply has been read.
	if s.done && s.body.reusable {
		s.body.finish()
		return
	}
	_ = s.body.Close() // it cannot fail
}
