package virtual

import (
	"cmp"
	"slices"
)

// slowWriteS is the time for a write at which package ledger has a leader hand over.
const slowWriteS = 0.4

// followers lists the other controllers that can vote for one, those with the quickest disks first.
func (w *world) followers(of *controller) []*controller {
	followers := slices.DeleteFunc(slices.Clone(w.control.members), func(m *controller) bool {
		return m == of || !m.votes || !w.connected(&of.node, &m.node)
	})
	slices.SortStableFunc(followers, func(a, b *controller) int { return cmp.Compare(a.writeS, b.writeS) })
	return followers
}

// diskWaitS is what slow disks add to an entry or a vote. A controller writes it itself, and then enough of the others do.
func (w *world) diskWaitS(of *controller) float64 {
	followers, needed := w.followers(of), len(w.control.members)/2
	if needed == 0 || len(followers) < needed {
		return of.writeS
	}
	return of.writeS + followers[needed-1].writeS
}

// successor is who takes over from a leader whose disk is slow, if those with quick disks make a quorum.
func (w *world) successor(leader *controller) *controller {
	if leader.writeS < slowWriteS {
		return nil
	}
	followers, quorum := w.followers(leader), len(w.control.members)/2+1
	if len(followers) < quorum || followers[quorum-1].writeS >= slowWriteS {
		return nil
	}
	return followers[0]
}

// yieldWhenSlow hands the lead over once a write is overdue. Outside a command that takes a probe of the disk, which is not modelled.
func (w *world) yieldWhenSlow(leader *controller) {
	if next := w.successor(leader); next != nil && w.nowS >= leader.slowedS+slowWriteS {
		w.elect(next)
	}
}

// keep puts a handover on a controller's disk, unless it dies first.
func (w *world) keep(member *controller, left *handover) {
	if member.writeS == 0 {
		member.left = left
		return
	}
	running := member.loop
	w.after(member.writeS, func() {
		if member.loop == running && (member.left == nil || member.left.AtS < left.AtS) {
			member.left = left
		}
	})
}
