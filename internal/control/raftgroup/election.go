package raftgroup

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// Raft looks at a follower's last contact only every one to two timeouts, at random, and a pre-vote needs a quorum that has given up.
// So a leader's loss would take up to three timeouts to notice. Here each follower has Raft look as soon as its timeout has passed.
// That deposes no leader that would have stayed: its own lease is no longer.

// turnShare of the timeout lies between one follower's look and the next's, so that two do not split the vote.
// It is more than the time between heartbeats.
const turnShare = 0.25

// watchLeader runs until ctx ends.
func (m *Member) watchLeader(ctx context.Context, j *joined) {
	for wait := m.cfg.Patience(); pause(ctx, wait); {
		m.allowForWrites(j)
		_, leader := j.raft.LeaderWithID()
		if leader != "" && j.raft.State() == raft.Candidate {
			j.guard.forgetLeader(j.raft.CurrentTerm())
		}
		followers := slices.DeleteFunc(slices.Sorted(slices.Values(m.cfg.Members)), func(name string) bool { return name == string(leader) })
		turn := slices.Index(followers, m.cfg.Name)
		wait = m.cfg.Patience()
		if leader == "" || turn < 0 {
			continue
		}
		timeout := time.Duration(float64(wait) * (1 + turnShare*float64(turn)))
		if left := timeout - time.Since(j.raft.LastContact()); left > 0 {
			wait = left
		} else {
			j.lookAtContact()
		}
	}
}

// allowForWrites gives an election the time that the disks need. A candidate writes its term, and then each voter does.
// If it gave up sooner it would begin the next term, for ever. As much again keeps two candidates apart.
func (m *Member) allowForWrites(j *joined) {
	const writes, longest = 4, 30 * time.Second
	own := m.store.timer.writeTook()
	took := []time.Duration{own}
	for _, name := range m.cfg.others() {
		if m.peers.heardLately(name) {
			took = append(took, m.peers.lastPosition(name).WriteTook)
		}
	}
	slices.Sort(took)
	ofQuorum := took[min(m.cfg.quorum(), len(took))-1]
	allowed := min(writes*max(own, ofQuorum), longest)
	before := time.Duration(j.guard.voting.Swap(int64(allowed)))
	_ = j.reload(func(c *raft.ReloadableConfig) { c.ElectionTimeout = c.HeartbeatTimeout + allowed }) // It is valid if the one before was.
	if before-allowed > time.Second && j.raft.State() == raft.Candidate {
		j.lookAtContact() // A candidate then draws its timeout again, which was for disks that have since recovered.
	}
}

// lookAtContact relies on a follower's doing so whenever its timeout is shortened.
func (j *joined) lookAtContact() {
	for _, by := range []time.Duration{1, -1} { // Both are as valid as the config that Raft started with.
		_ = j.reload(func(c *raft.ReloadableConfig) {
			c.HeartbeatTimeout, c.ElectionTimeout = c.HeartbeatTimeout+by, c.ElectionTimeout+by
		})
	}
}
