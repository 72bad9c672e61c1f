package feed

import (
	"io"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Controllers that were all restored plan until they hear a node that knows better, and under a term that may outrank the
// plans which they have forgotten. A node that starts meanwhile takes such a plan. So neighbours tell each other how many
// changes their plans have, and one with more replaces one with fewer, whatever their versions.

// standing is what a node tells a neighbour of its plan, with each ask and answer.
type standing struct {
	Version plan.Version
	Digest  uint64
}

func appendStanding(note []byte, view *View) []byte {
	if held := view.Held.Plan; held != nil {
		return appendFrame(note, kindStanding, encode(standing{held.Version, held.Digest}))
	}
	return note
}

// correctedBy reports whether a plan has more changes, though its version is no later.
func (s standing) correctedBy(other *plan.Plan) bool {
	return other.Version.Epoch == s.Version.Epoch && other.Version.Compare(s.Version) <= 0 && plan.ChangesIn(other.Digest) > plan.ChangesIn(s.Digest)
}

// correct answers a kindStanding, if this node's plan should replace the neighbour's.
func (n *Node) correct(neighbour io.Writer, payload []byte) error {
	theirs, err := decode[standing](payload)
	if view := n.View(); err == nil && view.whole != nil && theirs.correctedBy(view.whole.plan) {
		note := appendFrame(nil, kindDetail, view.whole.detail.patchFrom(nil))
		sendNote(neighbour, appendFrame(note, kindCorrection, age(n.Clock.NowS()-view.wholeAtS), view.whole.bytes))
	}
	return err
}

// takeCorrection is takePlan for a kindCorrection. Only here can the version of a node's plan fall.
func (n *Node) takeCorrection(aged []byte, ahead *preamble) error {
	_, ageS, err := peekPlan(aged)
	if err != nil {
		return err
	}
	signed, err := n.Shared.verifyOutline(n.trust, aged[ageBytes:])
	if err != nil {
		return err
	}
	install, err := n.open(signed, n.Clock.NowS()-ageS, ahead, nil)
	if err != nil {
		return err
	}
	n.change(func(view *View) bool {
		held := view.Held.Plan
		if held == nil || !(standing{held.Version, held.Digest}).correctedBy(signed.Plan) || signed.Plan.Forgets(held) {
			return false
		}
		view.Held = plan.Held{}
		return install(view)
	})
	return nil
}
