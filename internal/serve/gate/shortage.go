package gate

import core "github.com/ebbgate/ebbgate/internal/core/run"

// answersPerRaise is how many whole answers earn an engine one more place.
const answersPerRaise = 8

// shortage limits an engine that ends all its answers when its KV memory fills. Admission by forecast
// suits only engines that pause some instead, so this one's runs are halved each time, and raised slowly.
type shortage struct {
	// count is how often the limit has been lowered. With 0 places there is no limit.
	count, places, wholeAnswers int
}

func (s *shortage) full(runs int) bool {
	return s.places > 0 && runs >= s.places+s.wholeAnswers/answersPerRaise
}

// forget lifts the limit, since an engine that has restarted may have more memory.
func (s *shortage) forget() { s.places = 0 }

// ranOutOfMemory takes a run that its engine has ended so, and reports whether others shared the blame.
func (in *instance) ranOutOfMemory(r *run) (shared bool) {
	in.update(func(core.Now) {
		s, runs := &in.shortage, in.account.Len()
		shared = runs > 1 || r.shortages < s.count
		if runs > 1 && r.shortages == s.count { // an earlier run says nothing of the present limit
			*s = shortage{count: s.count + 1, places: runs / 2}
			in.gate.Log.Warn("an engine ran out of KV memory, so it gets fewer requests at once", "engine", in.name(), "requests", s.places)
		}
	})
	return shared
}
