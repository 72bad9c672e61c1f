package resume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// drainTimeout is how long a finished stream waits for the end of its HTTP
// body, without which the connection cannot be used again.
const drainTimeout = 20 * time.Millisecond

var errCutShort = errors.New("the stream ended before the answer did")

// toldError ends a stream whose last event has given the same error.
type toldError struct{ error }

func (e toldError) Unwrap() error { return e.error }

// stream is a response body that goes on from router to router.
type stream struct {
	*call
	try    *attempt
	events *sse.Reader
	ready  bytes.Buffer
	// tail is kept from the caller until [DONE]. Half of one could not be
	// continued if its machine failed too; none of it can run again.
	tail []byte
	// unmarked is whether the caller has had an event with no id, after which nothing can be resumed.
	unmarked bool
	end      error
}

func newStream(c *call, try *attempt) *stream {
	c.search.Progressed()
	s := &stream{call: c}
	s.follow(try)
	return s
}

func (s *stream) follow(try *attempt) {
	s.try, s.events = try, sse.NewReader(try)
	s.events.Comments = true
}

// Read implements io.Reader. It only ever gives whole events, and heartbeats.
func (s *stream) Read(into []byte) (int, error) {
	for s.ready.Len() == 0 && s.end == nil {
		if cause := s.next(); cause != nil {
			s.failOver(cause)
		}
	}
	if s.ready.Len() == 0 {
		return 0, s.end
	}
	return s.ready.Read(into)
}

// Close implements io.Closer. It may be called during a Read.
func (s *stream) Close() error {
	s.cancel()
	return nil
}

// next takes one event, and returns why the router must be replaced, if it must.
func (s *stream) next() error {
	event, err := s.events.Next()
	if errors.Is(err, io.EOF) {
		return errCutShort
	}
	if err != nil {
		return s.try.explain(err)
	}
	if event.Comment { // the caller may have an idle timeout of its own
		s.search.Kept = true
		s.silences.Store(0)
		s.ready.WriteString(chat.Heartbeat)
		return nil
	}
	if string(event.Data) == chat.Done {
		s.finish(event)
		return nil
	}
	switch stage := chat.StageOf(event.ID); stage {
	case chat.StageHeld, chat.StageFinished, chat.StageCounted:
		s.tail = sse.Append(s.tail, event.ID, event.Data)
		return nil
	case chat.StageText:
		s.received.Add(event.Data)
	case chat.StageUnheld:
	default:
		if gjson.GetBytes(event.Data, "error").IsObject() {
			return s.takeError(event)
		}
		s.unmarked = true
	}
	s.lastID = append(s.lastID[:0], event.ID...)
	s.progress()
	s.ready.Write(sse.Append(s.ready.AvailableBuffer(), event.ID, event.Data))
	return nil
}

func (s *stream) takeError(event sse.Event) error {
	failure := chat.ParseError(0, event.Data)
	if failure.Code == chat.CodeInterrupted {
		return failure
	}
	s.stop(sse.Append(nil, nil, event.Data), toldError{failure})
	return nil
}

func (s *stream) finish(done sse.Event) {
	last := sse.Append(s.tail, done.ID, done.Data)
	timer := time.AfterFunc(drainTimeout, s.cancel)
	_, _ = io.Copy(io.Discard, s.try) // a failure only costs the connection
	timer.Stop()
	s.stop(last, io.EOF)
}

func (s *stream) failOver(cause error) {
	s.try.close()
	s.tail = s.tail[:0]
	s.leave(s.try.router, cause)
	if !s.unmarked && s.mayGoOn(cause) {
		var try *attempt
		try, cause = s.connect()
		if cause == nil && try.streaming() {
			s.follow(try)
			return
		}
		if cause == nil {
			cause = chat.ParseError(try.response.StatusCode, try.whole)
		}
	}
	if err := s.ctx.Err(); err != nil {
		s.stop(nil, err)
		return
	}
	err := fmt.Errorf("the answer could not be finished: %w", cause)
	s.stop(chat.Failed("%v", err).Event(), toldError{err})
}

// stop gives the caller its last bytes, and then end.
func (s *stream) stop(last []byte, end error) {
	s.ready.Write(last)
	s.end = end
	s.try.close()
	s.cancel()
}
