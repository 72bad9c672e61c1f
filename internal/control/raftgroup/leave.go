package raftgroup

import (
	"context"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// A member that restarts must hear from all the others, or from a leader that has a quorum without it. So while one is missing,
// the restart of a member that the quorum needs leaves no leader until the missing one is back. Whatever restarts members can
// ask first.

const (
	// leavingFor is how long a member tells the others that it is about to stop, after it last checked that it may.
	leavingFor = 10 * time.Second
	// leaderlessPatience outlasts an election. After that there is no quorum to keep, and a recovery needs every member stopped.
	leaderlessPatience = 15 * time.Second
)

// AwaitSpared returns once this member may stop, or ctx ends. It need not wait if all that run are stopping.
func (m *Member) AwaitSpared(ctx context.Context) {
	select { // One caller at a time asks the others.
	case m.leaveTurn <- struct{}{}:
		defer func() { <-m.leaveTurn }()
	case <-ctx.Done():
		return
	}
	defer func() {
		if ctx.Err() != nil { // Its caller has given up, so it stays.
			m.leavingUntil.Store(nil)
		}
	}()
	applied, ledAt := m.answer(ctx, kindPosition).Applied, time.Now()
	for told := false; m.joined.Load() != nil && time.Since(ledAt) < leaderlessPatience; told = true {
		m.leavingUntil.Store(new(time.Now().Add(leavingFor))) // first, so that two members never count on each other
		awaited := m.awaitedBeforeLeaving(m.askOthers(ctx, position{}), applied)
		if len(awaited) == 0 {
			return
		}
		if !told {
			m.cfg.Log.Warn("not stopping yet, since the quorum needs this controller", "waiting_for", awaited)
		}
		if m.Leader() != "" {
			ledAt = time.Now()
		}
		if !clock.Wait(ctx, m.cfg.Patience()) {
			return
		}
	}
}

// awaitedBeforeLeaving names the members that are silent or lack applied entries, unless there is a quorum without them. One
// that can never catch up, as in an upgrade, is not awaited: it answers, and so holds up no start.
func (m *Member) awaitedBeforeLeaving(heard map[string]position, applied uint64) (awaited []string) {
	staying, leaving := 0, 0
	for _, name := range m.cfg.others() {
		switch p, answers := heard[name]; {
		case !answers:
			awaited = append(awaited, name)
		case p.Leaving:
			leaving++
		case p.mismatch(m.cfg) != "" || p.foreign(m.cfg.Noun, m.Generation()) != "" || p.WriteError != "":
		case p.Held.Index < applied:
			awaited = append(awaited, name)
		default:
			staying++
		}
	}
	if staying >= m.cfg.quorum() || staying == 0 && leaving > 0 {
		return nil
	}
	return awaited
}

func (m *Member) leaving() bool {
	until := m.leavingUntil.Load()
	return until != nil && time.Now().Before(*until)
}
