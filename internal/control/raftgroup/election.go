package raftgroup

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// hashicorp/raft checks a follower's last contact only every one to two timeouts, at random, and a pre-vote needs a
// quorum that has given up on the leader. A leader's loss would therefore take up to three timeouts to notice. Here each
// follower makes Raft check as soon as one timeout has passed. No healthy leader is deposed by that, since a leader's own
// lease is just as short.

// turnShare staggers the followers' checks by this share of the timeout, so that two followers do not split the vote. The
// stagger is longer than the time between heartbeats.
const turnShare = 0.25

// watchLeader makes Raft start an election as soon as this follower's timeout has passed, until ctx ends.
func (m *Member) watchLeader(ctx context.Context, j *joined) {
	for wait := m.cfg.Patience(); clock.Wait(ctx, wait); {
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
			j.checkContactNow()
		}
	}
}

// allowForWrites lengthens the election timeout by four of the disks' writes. The candidate writes its term, and then
// each voter does; with less time than that, elections would time out for ever. Two more writes keep rival candidates
// apart.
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
		// The candidate then draws a new, shorter timeout.
		j.checkContactNow()
	}
}

// checkContactNow makes Raft check a follower's last contact now. Raft has no call for that, but it does check whenever the
// timeout is shortened. So the timeout is raised by a nanosecond, and lowered again.
func (j *joined) checkContactNow() {
	for _, by := range []time.Duration{1, -1} { // Both are as valid as the config that Raft started with.
		_ = j.reload(func(c *raft.ReloadableConfig) {
			c.HeartbeatTimeout, c.ElectionTimeout = c.HeartbeatTimeout+by, c.ElectionTimeout+by
		})
	}
}
