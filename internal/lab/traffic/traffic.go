// Package traffic turns a scenario into a stream of arrivals. The stream
// depends only on the scenario and its seed, so every policy, and real and
// virtual drills alike, meet the same requests.
package traffic

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// IndexesPerSite divides Arrival.Index among the sites of a fleet, in their order. So an index says where its request arrived.
const IndexesPerSite = 10_000_000_000

// Stream yields arrivals in order of time, until the scenario's duration. Its
// memory does not grow with their number.
type Stream struct {
	main source
	// sources are those that have not ended: the main one, extra traffic and bursts.
	sources   []lookahead
	durationS float64
	count     int
	err       error
	resold    bool
	// mayPause is set if any of its turns may wait for an answer.
	mayPause bool
	// sessionPrefix keeps a site's conversations apart from those of the fleet's other sites.
	sessionPrefix string
}

type source interface {
	next() (arrival Arrival, ok bool, err error)
	close() error
}

// lookahead is a source with its next arrival, once that has been read.
type lookahead struct {
	source
	arrival Arrival
	read    bool
}

// Open starts the scenario's traffic or trace.
func Open(s *scenario.Scenario) (*Stream, error) {
	stream := &Stream{durationS: s.DurationS, resold: s.Resold}
	var err error
	if s.Traffic == nil {
		stream.main, err = openTrace(s, nil)
	} else {
		stream.main, err = newTenants(s)
	}
	if err != nil {
		return nil, err
	}
	if file, ok := stream.main.(*trace); ok {
		stream.mayPause = file.mayPause
	}
	for _, t := range s.Generated() {
		stream.mayPause = stream.mayPause || t.Agents != nil && t.Agents.ClosedLoop
	}
	if s.Location > 0 {
		stream.count, stream.sessionPrefix = s.Location*IndexesPerSite, s.Locations[s.Location].Name+"/"
	}
	stream.sources = []lookahead{{source: stream.main}}
	for i := range s.ExtraTraffic {
		alone := *s
		alone.Traffic, alone.Events, alone.Seed = &s.ExtraTraffic[i], nil, s.Seed^xxhash.Sum64String(s.ExtraTraffic[i].Name)
		extra, err := newTenants(&alone)
		if err != nil {
			return nil, errors.Join(err, stream.Close())
		}
		stream.sources = append(stream.sources, lookahead{source: extra})
	}
	for i := range s.Events {
		if s.Events[i].Burst != nil {
			stream.sources = append(stream.sources, lookahead{source: newBurst(s, i)})
		}
	}
	return stream, nil
}

// Next returns the next arrival, or false at the end. Then see Err.
func (s *Stream) Next() (Arrival, bool) {
	for i := range s.sources {
		if from := &s.sources[i]; !from.read && s.err == nil {
			from.arrival, from.read, s.err = from.next()
		}
	}
	s.sources = slices.DeleteFunc(s.sources, func(from lookahead) bool { return !from.read || from.arrival.AtS >= s.durationS })
	if s.err != nil || len(s.sources) == 0 {
		return Arrival{}, false
	}
	first := &s.sources[0]
	for i := range s.sources {
		if s.sources[i].arrival.AtS < first.arrival.AtS {
			first = &s.sources[i]
		}
	}
	arrival := first.arrival
	arrival.Index = s.count
	arrival.PromptBytes = cmp.Or(arrival.PromptBytes, arrival.PromptTokens*BytesPerToken)
	if arrival.Session != "" {
		arrival.Session = s.sessionPrefix + arrival.Session
	}
	if s.resold {
		resell(&arrival)
	}
	first.read = false
	s.count++
	return arrival, true
}

// Start is when the first arrival came, once it has been read. It is zero unless the traffic is a file with dates.
func (s *Stream) Start() time.Time {
	if file, ok := s.main.(*trace); ok {
		return file.clock.start
	}
	return time.Time{}
}

// Err returns what ended the stream early, if anything did.
func (s *Stream) Err() error { return s.err }

// Close releases the trace file.
func (s *Stream) Close() error { return s.main.close() }

// Keys returns the names of the API keys that a scenario's traffic uses, in order.
func Keys(s *scenario.Scenario) ([]string, error) {
	stream, err := Open(s)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	keys := map[string]bool{}
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		keys[a.Key] = true
	}
	delete(keys, "")
	return slices.Sorted(maps.Keys(keys)), stream.Err()
}

func textBytes(tokens int, bytesPerToken float64) int {
	return max(1, int(math.Round(float64(tokens)*bytesPerToken)))
}
