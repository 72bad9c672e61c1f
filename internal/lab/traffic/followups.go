package traffic

import (
	"regexp"
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// sessionPart matches the number that ends a session's name, and the mark of a scaled trace's copy after it.
var sessionPart = regexp.MustCompile(`-\d+(#\d+)?$`)

// conversationOf names the conversation that a session belongs to. Its sessions differ only in a number after a last dash,
// which changes when the context is compacted: a1f3-0 and then a1f3-1.
func conversationOf(session string) string { return sessionPart.ReplaceAllString(session, "$1") }

// FollowUps holds the turns that wait for their conversation's last answer, and not for the clock. A quick site sends
// such a turn long before its place in the stream, so all of them are kept in memory, at about 300 bytes each.
// Nil has none. It is safe for concurrent use.
type FollowUps struct {
	durationS float64
	// waits has the index of each such turn.
	waits map[int]bool

	mu sync.Mutex
	// after has those that are yet to be sent, by the index of the turn before.
	after map[int]*Arrival
}

// ReadFollowUps finds a scenario's. It returns nil at once if the traffic can have none.
// A turn that has a pause but no turn before it goes by the clock.
func ReadFollowUps(s *scenario.Scenario) (*FollowUps, error) {
	stream, err := Open(s)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	if !stream.mayPause {
		return nil, nil //nolint:nilnil // nil is a FollowUps that has none
	}
	f, latest := &FollowUps{durationS: s.DurationS, waits: map[int]bool{}, after: map[int]*Arrival{}}, map[string]int{}
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		if a.Session == "" {
			continue
		}
		conversation := conversationOf(a.Session)
		if before, begun := latest[conversation]; begun && a.Pauses {
			f.waits[a.Index], f.after[before] = true, new(a)
		}
		latest[conversation] = a.Index
	}
	return f, stream.Err()
}

// Waits reports whether an arrival of the stream is one of them, and so is not to be sent at its own time.
func (f *FollowUps) Waits(a *Arrival) bool { return f != nil && f.waits[a.Index] }

// After returns the turn that follows an arrival whose request ended at endS, in whatever way, with the time to send it.
// It returns false if there is none, or if the scenario will be over by then.
func (f *FollowUps) After(index int, endS float64) (Arrival, bool) {
	if f == nil {
		return Arrival{}, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.after[index]
	if next == nil {
		return Arrival{}, false
	}
	delete(f.after, index)
	next.AtS = endS + next.PauseS
	return *next, next.AtS < f.durationS
}
