package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/gatelink"
)

// settleS lets a place that a request has just given back reach the gate that counts it.
const settleS = 0.02

// enter takes a place under the API key's cap, if it has one, and reports
// whether there was room. A limit of 0 takes a place regardless.
//
// The places are counted for the whole site at the best-ranked gate, of those
// that the key's name hashes to, that answers. If none does, this router counts alone.
func (c *call) enter(limit int) bool {
	if c.apiKey.MaxConcurrent == 0 || c.releasePlace != nil {
		return true
	}
	for _, home := range c.rt.allHomes().of([]byte(c.apiKey.Name)) {
		granted, err := c.lease(home, limit)
		if err == nil && !granted && c.rt.Clock.Sleep(c.ctx, settleS) {
			granted, err = c.lease(home, limit)
		}
		if err == nil {
			return granted
		}
	}
	if !c.apiKey.Acquire() {
		return false
	}
	c.releasePlace = c.apiKey.Release
	return true
}

func (c *call) lease(home gatelink.Address, limit int) (granted bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, c.rt.Clock.Real(c.rt.reach.waitS()))
	defer cancel()
	var leased gatelink.Leased
	stream, err := c.rt.links.Call(ctx, home, &gatelink.Lease{Name: c.apiKey.Name, Limit: limit}, &leased)
	switch {
	case err != nil:
	case leased.OK:
		c.releasePlace = stream.Close
	default:
		stream.Close()
	}
	return leased.OK, err
}

// leave gives the place back.
func (c *call) leave() {
	if c.releasePlace != nil {
		c.releasePlace()
		c.releasePlace = nil
	}
}
