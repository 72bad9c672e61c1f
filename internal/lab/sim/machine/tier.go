package machine

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tierlink"
)

// tierChunk of an engine's blocks make one of the tier's, which is then about 256 tokens, as in LMCache.
const tierChunk = 16

// connectToTier gives every engine its way to the machine's cache tier, if it has one.
func (m *Machine) connectToTier() error {
	config := &m.config
	switch {
	case config.Tier == nil:
		return nil
	case !config.Tier.Shared:
		m.tier = tierlink.Own(*config.Tier, config.Clock)
	case config.MeterURL == "":
		return errors.New("machines share a cache tier through their simulated meter, so it needs --meter")
	default:
		m.tier = tierlink.NewClient(config.MeterURL, config.Name, config.Clock, config.Log)
	}
	engines := 0
	for _, i := range m.instances {
		change := func(change func()) {
			i.with(func(float64) { change() })
			signal(i.nudge)
		}
		for _, e := range i.ranks {
			e.Connect(&tier.Connector{
				Service: m.tier, Engine: e, Change: change, Instance: engines, Pool: i.id.Pool, LoadW: config.Tier.MovingW(i.id.Pool), Chunk: tierChunk,
			})
			engines++
		}
	}
	m.Handle("POST /tier", knobs.Handler(func(condition tier.Condition) error {
		err := condition.Validate()
		if err == nil {
			m.changeTier(func() { m.tierFaults = condition })
		}
		return err
	}))
	return nil
}

func (m *Machine) changeTier(edit func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if edit(); m.tier != nil {
		m.tier.Set(m.power.OnTier(m.tierFaults))
	}
}

// SetTier sets the condition of the part of the cache tier on the machine at url.
func SetTier(ctx context.Context, url string, condition tier.Condition) error {
	return knobs.Post(ctx, knobs.Join(url, "tier"), condition)
}
