package ledger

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
func (l *Ledger) watchLeader(ctx context.Context, j *joined) {
	for wait := l.cfg.patience(); pause(ctx, wait); {
		l.allowForWrites(j)
		_, leader := j.raft.LeaderWithID()
		if leader != "" && j.raft.State() == raft.Candidate {
			j.guard.forgetLeader(j.raft.CurrentTerm())
		}
		followers := slices.DeleteFunc(slices.Sorted(slices.Values(l.cfg.Members)), func(name string) bool { return name == string(leader) })
		turn := slices.Index(followers, l.cfg.Name)
		wait = l.cfg.patience()
		if leader == "" || turn < 0 {
			continue
		}
		timeout := time.Duration(float64(wait) * (1 + turnShare*float64(turn)))
		if left := timeout - time.Since(j.raft.LastContact()); left > 0 {
			wait = left
		} else {
			lookAtContact(j.raft)
		}
	}
}

// allowForWrites gives an election the time that the disks need. A candidate writes its term, and then each voter does.
// If it gave up sooner it would begin the next term, for ever. As much again keeps two candidates apart.
func (l *Ledger) allowForWrites(j *joined) {
	const writes, longest = 4, 30 * time.Second
	own := l.store.timer.writeTook()
	took := []time.Duration{own}
	for _, name := range l.cfg.others() {
		if l.peers.clocks.heardLately(name) {
			took = append(took, l.peers.lastPosition(name).WriteTook)
		}
	}
	slices.Sort(took)
	ofQuorum := took[min(l.cfg.quorum(), len(took))-1]
	allowed := min(writes*max(own, ofQuorum), longest)
	before := time.Duration(j.guard.voting.Swap(int64(allowed)))
	config := j.raft.ReloadableConfig()
	config.ElectionTimeout = config.HeartbeatTimeout + allowed
	_ = j.raft.ReloadConfig(config) // It is valid if the one before was.
	if before-allowed > time.Second && j.raft.State() == raft.Candidate {
		lookAtContact(j.raft) // A candidate then draws its timeout again, which was for disks that have since recovered.
	}
}

// lookAtContact relies on a follower's doing so whenever its timeout is shortened.
func lookAtContact(node *raft.Raft) {
	usual := node.ReloadableConfig()
	longer := usual
	longer.HeartbeatTimeout++
	longer.ElectionTimeout++
	_ = node.ReloadConfig(longer) // both are as valid as the config that Raft started with
	_ = node.ReloadConfig(usual)
}
