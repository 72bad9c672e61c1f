package attempt

import "slices"

// An answer that no new run could carry on may still have its run, which outlives any router at a peer's gate.
// The handle in its last event names that run and gate, but not the site, and sites may give their gates the same names.
// So each peer that may have it is asked in turn.

// seekPauseS is the pause before a peer that did not reply is asked again, as over the link to another of its routers.
const seekPauseS = 0.1

// seeking is that search.
type seeking struct {
	// lacking are the peers that have said that they cannot give the rest. silentPeers have not replied since the last pause.
	lacking, silentPeers []*peer
	// soughtS is when the search began, and soughtTokens how long the answer then was.
	soughtS      float64
	soughtTokens int
}

// seekAway reports whether the request goes on by asking a peer for the rest of its run.
func (r *Request) seekAway() bool {
	handle := r.progress.Handle
	read := r.Source.Site != "" && r.Source.Run == handle.Run() // a caller's key may have no other run than that of its record
	if r.ranOn != nil || handle == (Handle{}) || r.guest != nil || r.Seal == 0 && !read {
		return false
	}
	if r.soughtS == 0 || r.progress.Tokens != r.soughtTokens {
		r.soughtS, r.soughtTokens = r.nowS, r.progress.Tokens
	}
	if r.nowS > r.soughtS+strandedWaitS {
		return false
	}
	for _, p := range r.router.peers {
		switch {
		case slices.Contains(r.lacking, p) || slices.Contains(r.silentPeers, p):
		case r.Source.Site == p.Site || r.Source.Site == "" && p.up && r.mayRunAt(p):
			r.joinAt(p, handle.Run(), &Join{Gate: r.Source.Gate.Name, Handle: handle})
			return true
		}
	}
	if len(r.silentPeers) == 0 && !r.awaitsLink() {
		return false
	}
	r.silentPeers = nil
	r.sleep(seekPauseS)
	return true
}

// awaitsLink reports whether a peer that may have the run is down, as each is for a moment after this router wakes from a pause.
// A router that reaches no gates does not wait, since its client should try another.
func (r *Request) awaitsLink() bool {
	return r.Source.Site == "" && r.router.hadGates && !r.router.isolated() &&
		slices.ContainsFunc(r.router.peers, func(p *peer) bool { return !p.up && !slices.Contains(r.lacking, p) && r.mayRunAt(p) })
}

// soughtAway takes a peer's word on the run.
func (r *Request) soughtAway(fate Fate, served Model) {
	if fate == Joined {
		r.raise(committed)
		r.State, r.Source.Site, r.Source.Run, r.Source.Model, r.wasAway = Streaming, r.peer.Site, r.Forward.Run, served, false
		return
	}
	if fate == Silent {
		r.silentPeers = append(r.silentPeers, r.peer)
	} else {
		r.lacking = append(r.lacking, r.peer)
	}
	r.peer = nil
	r.start(r.goal)
}

// seeksAway reports whether the Join that is under way is part of the search.
func (r *Request) seeksAway() bool {
	return r.peer != nil && r.Forward.Join != nil && r.Forward.Join.Handle != Handle{}
}
