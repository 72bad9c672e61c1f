package forward

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// An answer that no new run could carry on may still have its run, which outlives any router at a peer's gate.
// The handle in its last event names that run and gate, but not the site, and sites may give their gates the same names.
// So each peer that may have the run is asked in turn.

// seek is that search.
type seek struct {
	// lacking lists the peers that have said that they cannot give the rest, and silent those that have not replied since the last pause.
	lacking, silent []*peers.Peer
	// beganS is when the search began, or 0, and tokens is how long the answer then was.
	beganS float64
	tokens int
}

// Seek returns the next peer to ask for the run of the client's handle. If there is none, later says whether
// to pause and seek again, as for a peer that may answer over the link to another of its routers.
func (s *Sender) Seek() (next *peers.Peer, later bool) {
	j, handle := s.job, s.job.Progress.Handle
	read := j.Source.Site != "" && j.Source.Run == handle.Run() // a caller's key may have no other run than that of its record
	if handle == (wire.Handle{}) || j.IsGuest() || j.Seal == 0 && !read {
		return nil, false
	}
	if s.seek.beganS == 0 || j.Progress.Tokens != s.seek.tokens {
		s.seek.beganS, s.seek.tokens = j.NowS, j.Progress.Tokens
	}
	if j.NowS > s.seek.beganS+job.OnlyRunWaitS {
		return nil, false
	}
	for _, p := range s.peers.All() {
		switch {
		case slices.Contains(s.seek.lacking, p) || slices.Contains(s.seek.silent, p):
		case j.Source.Site == p.Site || j.Source.Site == "" && p.Up() && p.MayRun(j):
			return p, false
		}
	}
	later, s.seek.silent = len(s.seek.silent) > 0 || s.awaitsLink(), nil
	return nil, later
}

// awaitsLink reports whether a peer that may have the run is down, as each is for a moment after this router wakes from a pause.
// A router that reaches no gates does not wait, since its client should try another.
func (s *Sender) awaitsLink() bool {
	j := s.job
	mayHaveIt := func(p *peers.Peer) bool { return !p.Up() && !slices.Contains(s.seek.lacking, p) && p.MayRun(j) }
	return j.Source.Site == "" && j.Site.HadGates() && !j.Site.Isolated() && slices.ContainsFunc(s.peers.All(), mayHaveIt)
}

// Sought takes the asked peer's word on the run. After Joined, that run is the job's Source.
func (s *Sender) Sought(fate wire.Fate, served wire.Model) {
	switch source := &s.job.Source; fate {
	case wire.Joined:
		source.Site, source.Run, source.Model, s.leave = s.peer.Site, s.asked.Forward.Run, served, never
	case wire.Silent:
		s.seek.silent = append(s.seek.silent, s.peer)
	default:
		s.seek.lacking = append(s.seek.lacking, s.peer)
	}
}
