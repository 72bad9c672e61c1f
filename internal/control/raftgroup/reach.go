package raftgroup

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// Raft's leader needs only the connections that it makes, but followers pass changes to it on connections that they make. So a
// leader that a follower cannot reach hands over to a member that all can.

// yieldWhenUnreachable hands the lead over while a better member is known, until ctx ends.
func (m *Member) yieldWhenUnreachable(ctx context.Context, j *joined) {
	// A member that has just woken, or whose link has just healed, has heard nobody for a moment.
	const roundsNeeded = 4
	for rounds := 0; clock.Wait(ctx, time.Second); {
		successor := m.betterReached()
		if rounds++; successor == "" {
			rounds = 0
		}
		if rounds == roundsNeeded {
			rounds = 0
			err := await(ctx, j.raft.LeadershipTransferToServer(raft.ServerID(successor), raft.ServerAddress(successor)))
			m.cfg.Log.Warn("handing leadership over, since another controller cannot connect to this one", "to", successor, "error", err)
		}
	}
}

// betterReached is empty unless this member leads, and a follower cannot reach it. It then names a fit follower, if there is one,
// that all can reach and that can itself reach a quorum.
func (m *Member) betterReached() string {
	lead, leading := m.Leading()
	if !leading {
		return ""
	}
	followers := slices.DeleteFunc(m.present(lead), func(name string) bool { return !m.peers.heardLately(name) })
	unreachable := func(name string) bool {
		return slices.ContainsFunc(followers, func(from string) bool { return slices.Contains(m.peers.lastPosition(from).Unheard, name) })
	}
	if !unreachable(m.cfg.Name) {
		return ""
	}
	for _, name := range followers {
		p := m.peers.lastPosition(name)
		if !unreachable(name) && len(m.cfg.Members)-len(p.Unheard) >= m.cfg.quorum() && m.unfit(name) == "" && p.WriteTook < slowWrite {
			return name
		}
	}
	return ""
}
