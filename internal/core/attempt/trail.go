package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/trail"
)

// Trail says where the request's time has gone. It changes only in the request's own steps, and a shell only reads it.
func (r *Request) Trail() *trail.Trail { return &r.trail }

// markTrail tells the trail what a step has left the request doing.
func (r *Request) markTrail() {
	j, searched := &r.job, r.search.Cost()
	held := r.phase != ended && r.record.Confirming()
	r.trail.Hold(j.NowS, held)
	switch a := j.Awaited.(type) {
	case *action.Respond:
		r.trail.End(j.NowS, searched)
	case *action.Forward:
		r.trail.Ask(j.NowS, a.Site)
	case *action.Relay:
		at := trail.Place{Site: a.Source.Site, Gate: a.Source.Gate.Name}
		if a.Commit {
			granted := r.search.Grant().Place
			at.Instance = granted.Member.Instances[granted.Index].Name
		}
		r.trail.Read(j.NowS, at, a.Commit, j.Progress.Tokens, searched)
	case *action.ResumeRelay: // the run's leg goes on through its hold
	default:
		if !held {
			r.trail.Wait(j.NowS, r.phase.kind(), searched)
		}
	}
}

// kind is for a phase that has no run.
func (p phase) kind() trail.Kind {
	switch p {
	case entering, consulting, awaitingRecord:
		return trail.Keys
	case queued:
		return trail.Queue
	case joining, pausedToJoin:
		return trail.Join
	default:
		return trail.Search
	}
}
