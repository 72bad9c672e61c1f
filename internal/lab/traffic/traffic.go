// Package traffic turns a scenario into a stream of arrivals. The stream
// depends only on the scenario and its seed, so every policy, and real and
// virtual drills alike, meet the same requests.
package traffic

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Arrival is one request that a client sends.
type Arrival struct {
	// Index counts arrivals from 0.
	Index        int
	AtS          float64
	Class        fleet.Class
	PromptTokens int
	// OutputTokens is the answer's true length, before MaxTokens caps it. Only engines may know it.
	OutputTokens int
	// MaxTokens is 0 when the client sends none.
	MaxTokens int
	// Session is the conversation's key, or empty.
	Session string
	// Key numbers the tenant from 0.
	Key int
	// Router is the one that the client tries first.
	Router int
}

// AnswerTokens is the length of the complete answer.
func (a Arrival) AnswerTokens() int {
	if a.MaxTokens > 0 {
		return min(a.OutputTokens, a.MaxTokens)
	}
	return a.OutputTokens
}

// Stream yields arrivals in order of time, until the scenario's duration. Its
// memory does not grow with their number.
type Stream struct {
	source    source
	durationS float64
	count     int
	done      bool
	err       error
}

type source interface {
	next() (arrival Arrival, ok bool, err error)
	close() error
}

// Open starts the scenario's traffic or trace.
func Open(s *scenario.Scenario) (*Stream, error) {
	stream := &Stream{durationS: s.DurationS}
	var err error
	if s.Traffic != nil {
		stream.source, err = newGenerator(s)
	} else {
		stream.source, err = openTrace(s)
	}
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// Next returns the next arrival, or false at the end. Then see Err.
func (s *Stream) Next() (Arrival, bool) {
	if s.done {
		return Arrival{}, false
	}
	arrival, ok, err := s.source.next()
	if !ok || arrival.AtS >= s.durationS {
		s.done, s.err = true, err
		return Arrival{}, false
	}
	arrival.Index = s.count
	s.count++
	return arrival, true
}

// Err returns what ended the stream early, if anything did.
func (s *Stream) Err() error { return s.err }

// Close releases the trace file.
func (s *Stream) Close() error { return s.source.close() }
