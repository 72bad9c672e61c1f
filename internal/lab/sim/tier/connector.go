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
	// Chunk, if over 1, is how many of the engine's blocks make one of the tier's. It keeps the tier small where names are hashes.
	Chunk int

	loads map[*engine.Request]*attempt
}

type attempt struct {
	Load
	draws bool
}

func (c *Connector) context(r *engine.Request, tokens int) Context {
	names, chunk := r.Blocks[:min(len(r.Blocks), tokens/r.BlockTokens)], max(c.Chunk, 1)
	if chunk > 1 {
		lastOfEach := make([]uint64, len(names)/chunk)
		for i := range lastOfEach {
			lastOfEach[i] = names[(i+1)*chunk-1]
		}
		names = lastOfEach
	}
	return NewContext(c.Pool, names, chunk*r.BlockTokens)
}

// Load implements engine.Tier.
func (c *Connector) Load(atS float64, r *engine.Request, haveTokens, wantTokens int) bool {
	a := &attempt{Load: Load{Machine: c.Machine, Instance: c.Instance, Context: c.context(r, wantTokens), HaveTokens: haveTokens}}
	a.Tell = func(atS float64, p Progress) { c.Change(func() { c.progress(atS, r, a, p) }) }
	if len(a.Context.Spans) == 0 || !c.Service.Start(atS, &a.Load) {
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
	named := c.context(r, toTokens)
	size := named.BlockTokens
	nameless := max(toTokens/size-max(fromTokens/size, named.blocksBefore(len(named.Spans))), 0)
	if nameless+len(named.Spans) > 0 {
		c.Service.Write(c.Machine, named, nameless*size)
	}
}
