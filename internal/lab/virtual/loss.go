package virtual

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// packets is what TCP counts at a gate.
type packets struct {
	// links has one entry a router, in drills that lose packets.
	links  []linkPackets
	losses reach.Losses[int]
}

type linkPackets struct {
	resends   reach.Resends
	loss      reach.Loss
	streaming bool
}

func (p *packets) report(to *router) reach.LossReport {
	if p.links == nil {
		return reach.LossReport{}
	}
	return reach.LossReport{Link: p.links[to.index].loss, Gate: p.losses.Shared()}
}

func (w *world) watchLoss() {
	if slices.ContainsFunc(w.scenario.Events, func(e scenario.Event) bool { return e.Kind() == scenario.Loss }) {
		w.every(0.05, reach.LinkTickS, w.countPackets)
	}
}

// countPackets gives a link the fewest packets that a real gate sends while tokens flow: one a sweep, for all of its answers.
func (w *world) countPackets() {
	sweeps := reach.LinkTickS / run.SweepS
	for _, m := range w.machines {
		if m.packets.links == nil {
			m.packets.links = make([]linkPackets, len(w.routers))
		}
	}
	for _, r := range w.live {
		c := r.call
		if c != nil && c.source != nil && c.source.work.Tokens() > 0 && c.source.work.Tokens() <= c.source.shownTokens {
			c.source.machine().packets.links[c.router.index].streaming = true
		}
	}
	for _, m := range w.machines {
		for i, r := range w.routers {
			l, sent, resent := &m.packets.links[i], 0, 0
			if l.streaming && w.connected(&m.node, &r.node) {
				sent = int(sweeps)
			}
			for range sent {
				if w.loses(&m.node, &r.node) {
					resent++
				}
			}
			l.streaming, l.loss = false, l.resends.Tick(sent, resent)
			m.packets.losses.Note(i, l.loss)
		}
		m.packets.losses.Tick(reach.LinkTickS)
	}
}
