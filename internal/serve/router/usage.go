package router

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

const (
	// mostEnergySeries bounds the pairs of a pool and an API key, since a site may have any number of keys.
	mostEnergySeries = 1000
	// countEveryS keeps the counter's lock off the path of most pieces.
	countEveryS = 1.0
)

// uncounted is the energy of a call's runs that its router's counter lacks. It is negative after a correction, until more comes.
type uncounted struct{ joules, sinceS float64 }

// meter takes what a gate or a peer has said beside a piece or a failure. A peer counts the energy of its own site.
func (d *delivery) meter(usage wire.Usage) {
	if usage == (wire.Usage{}) {
		return
	}
	nowS := d.rt.Clock.NowS()
	d.Step(nowS, event.Metered{Usage: usage}) // it needs no lock
	if !d.far {
		if d.uncounted.joules += float64(usage.Joules); nowS > d.uncounted.sinceS+countEveryS {
			d.countEnergy()
			d.uncounted.sinceS = nowS
		}
	}
}

func (c *call) countEnergy() {
	if c.uncounted.joules > 0 {
		c.rt.energy.Add(c.model.Pool, c.apiKey.Name, c.uncounted.joules)
		c.uncounted.joules = 0
	}
}

// wholeUsage is for a guest's last message. Its other pieces carry none, since bytes between sites cost money.
func (g *guest) wholeUsage(last bool) wire.Usage {
	if last && g.wantsUsage {
		return g.Trail().Usage
	}
	return wire.Usage{}
}
