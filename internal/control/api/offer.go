package api

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/loop"
)

// LeastOffer is the lowest value of available_kw in the last OverS, which is at most about a day.
type LeastOffer struct {
	KW    float64   `json:"kw"`
	At    time.Time `json:"at"`
	OverS float64   `json:"over_s"`
}

func (s *Server) leastOffer(least loop.LeastOffer, now time.Time) *LeastOffer {
	if least.OverS == 0 {
		return nil
	}
	return &LeastOffer{KW: least.KW, At: now.Add(-s.cfg.Clock.Real(least.AgoS)), OverS: least.OverS}
}

// ReadinessCost is what readiness_kw would cost if it lasted, at a price.
type ReadinessCost struct {
	config.EnergyPrice
	PerDay float64 `json:"per_day"`
}

func (s *Server) readinessCost(readinessKW float64) ReadinessCost {
	var given *config.EnergyPrice
	if s.cfg.EnergyPrice != nil {
		given = s.cfg.EnergyPrice()
	}
	price := given.OrDefault()
	return ReadinessCost{EnergyPrice: price, PerDay: readinessKW / 1000 * 24 * price.PerMWh}
}
