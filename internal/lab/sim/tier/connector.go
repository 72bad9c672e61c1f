package tier

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
)

// Service is a Store together with whatever moves it through time, in this process or in another.
type Service interface {
	Start(nowS float64, l *Load) bool
	Cancel(nowS float64, l *Load)
	Write(machine int, c Context, namelessTokens int)
}

// Connector is one engine's engine.Tier.
type Connector struct {
	Service Service
	Engine  *engine.Engine
	// Change runs a change to the engine, under its lock if it has one, and then sees to it that the engine's next step is awaited.
	Change func(func())

	// Instance is unique within Machine. LoadW is the power of one of its loads.
	Machine, Instance int
	Pool              larkspur.Pool
	LoadW             float64

	loads map[*engine.Request]*attempt
}

type attempt struct {
	Load
	draws bool
}

func (c *Connector) context(r *engine.Request, tokens int) Context {
	return NewContext(c.Pool, r.Blocks[:min(len(r.Blocks), tokens/r.BlockTokens)], r.BlockTokens)
}

// Load implements engine.Tier.
func (c *Connector) Load(atS float64, r *engine.Request, haveTokens, wantTokens int) bool {
	a := &attempt{Load: Load{Machine: c.Machine, Instance: c.Instance, Context: c.context(r, wantTokens), HaveTokens: haveTokens}}
	a.Tell = func(atS float64, p Progress) { c.Change(func() { c.progress(atS, r, a, p) }) }
	if !c.Service.Start(atS, &a.Load) {
		return false
	}
	if c.loads == nil {
		c.loads = map[*engine.Request]*attempt{}
	}
	c.loads[r] = a
	return true
}

func (c *Connector) progress(atS float64, r *engine.Request, a *attempt, p Progress) {
	if c.Engine.AdvanceTo(atS); c.loads[r] != a { // the engine has cancelled it
		return
	}
	if a.draws = p.Moving; p.Done {
		delete(c.loads, r)
	}
	c.Engine.LoadsChanged(atS)
	if p.Done {
		c.Engine.Loaded(atS, r, p.Tokens)
	}
}

// LoadsW implements engine.Tier.
func (c *Connector) LoadsW() (watts float64) {
	for _, a := range c.loads {
		if a.draws {
			watts += c.LoadW
		}
	}
	return watts
}

// Cancel implements engine.Tier.
func (c *Connector) Cancel(atS float64, r *engine.Request) {
	c.Service.Cancel(atS, &c.loads[r].Load)
	delete(c.loads, r)
}

// Write implements engine.Tier.
func (c *Connector) Write(r *engine.Request, fromTokens, toTokens int) {
	nameless := toTokens/r.BlockTokens - max(fromTokens/r.BlockTokens, len(r.Blocks))
	c.Service.Write(c.Machine, c.context(r, toTokens), max(nameless, 0)*r.BlockTokens)
}
