package tier

import (
	"cmp"
	"math"
)

// Load brings a context's blocks to one instance.
type Load struct {
	// Instance is unique within Machine.
	Machine  int     `json:"machine"`
	Instance int     `json:"instance"`
	Context  Context `json:"context"`
	// HaveTokens of the context are in the instance's KV memory already.
	HaveTokens int `json:"have_tokens"`
	// Tell is called at each change, until the load is done or cancelled.
	Tell func(atS float64, p Progress) `json:"-"`

	hop
	cancelled bool
}

// Progress is the state of a load.
type Progress struct {
	// Moving is set while the load's bytes move, and so draw power. Otherwise it waits for its turn.
	Moving bool `json:"moving,omitempty"`
	// Done is set when the instance has the context's first Tokens. Those are HaveTokens if the load has failed.
	Done   bool `json:"done,omitempty"`
	Tokens int  `json:"tokens,omitempty"`
}

// Start begins a load, and returns false if the tier has nothing to add to what the instance has.
func (s *Store) Start(nowS float64, l *Load) bool {
	s.nowS = max(s.nowS, nowS)
	return s.fetch(l) || s.copyIn(l)
}

// Cancel ends a load at once. Its Tell is not called again.
func (s *Store) Cancel(nowS float64, l *Load) {
	s.nowS, l.cancelled = max(s.nowS, nowS), true
	s.leave(l)
}

// route finds the first hop anew for a load whose hop was given up.
func (s *Store) route(l *Load) {
	if !s.Start(s.nowS, l) {
		s.tell(l, Progress{Done: true, Tokens: l.HaveTokens})
	}
}

func (l *Load) haveBlocks() int { return l.HaveTokens / l.Context.BlockTokens }

// fetch queues the hop from another machine, if one holds blocks that the load's own machine and instance both lack.
func (s *Store) fetch(l *Load) bool {
	near := max(s.held(l.Machine, &l.Context), l.haveBlocks())
	from, blocks := s.source(l.Machine, &l.Context)
	if blocks <= near {
		return false
	}
	s.Write(l.Machine, l.Context.first(s.held(l.Machine, &l.Context)), 0)
	s.Write(from, l.Context.first(blocks), 0) // to be asked for is a use, so both machines keep their blocks while the hop waits
	seconds := s.truth.LinkS(l.Context.Pool, (blocks-near)*l.Context.BlockTokens)
	l.hop = hop{from: from, blocks: blocks, seconds: seconds, lanes: []*lane{&s.hosts[l.Machine].in, s.sender(from)}}
	s.enter(l)
	return true
}

// copyIn queues the hop from the machine's own memory, if that holds blocks that the instance lacks.
func (s *Store) copyIn(l *Load) bool {
	blocks := s.held(l.Machine, &l.Context)
	if blocks <= l.haveBlocks() {
		return false
	}
	s.Write(l.Machine, l.Context.first(blocks), 0)
	h := &s.hosts[l.Machine]
	if h.instances == nil {
		h.instances = map[int]*lane{}
	}
	if h.instances[l.Instance] == nil {
		h.instances[l.Instance] = &lane{}
	}
	seconds := s.truth.HostS(l.Context.Pool, (blocks-l.haveBlocks())*l.Context.BlockTokens)
	l.hop = hop{from: l.Machine, blocks: blocks, seconds: seconds, lanes: []*lane{h.instances[l.Instance]}}
	s.enter(l)
	return true
}

// arrive takes a load whose hop has ended on to its next.
func (s *Store) arrive(l *Load) {
	s.leave(l)
	if l.from == l.Machine {
		s.tell(l, Progress{Done: true, Tokens: l.blocks * l.Context.BlockTokens})
		return
	}
	s.Write(l.Machine, l.Context.first(l.blocks), 0)
	if !s.copyIn(l) {
		s.tell(l, Progress{Done: true, Tokens: l.HaveTokens})
	}
}

// slowdown is that of the slower of a hop's two ends.
func (s *Store) slowdown(l *Load) float64 {
	return max(cmp.Or(s.hosts[l.from].Slowdown, 1), cmp.Or(s.hosts[l.Machine].Slowdown, 1))
}

// NextChangeS is when AdvanceTo next has something to tell, or +Inf. Any other method may bring it forward.
func (s *Store) NextChangeS() float64 {
	switch {
	case len(s.notices) > 0:
		return s.notices[0].atS
	case len(s.ending) > 0:
		return s.ending[0].endS
	default:
		return math.Inf(1)
	}
}

// AdvanceTo ends every hop that is over by nowS, and tells each load of its changes, in order of time. A Tell may call any other method.
func (s *Store) AdvanceTo(nowS float64) {
	for s.NextChangeS() <= nowS {
		if len(s.notices) == 0 {
			s.nowS = max(s.nowS, s.ending[0].endS)
			s.arrive(s.ending[0])
			continue
		}
		n := s.notices[0]
		if s.notices = s.notices[1:]; !n.load.cancelled {
			n.load.Tell(n.atS, n.progress)
		}
	}
}
