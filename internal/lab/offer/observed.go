package offer

import (
	"context"
	"math/bits"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// knownSenders is the hours of traffic that gates only observed, were each sender to keep to lengths within a factor of two.
// Engines do not say who sent a request, and where some answers are very long the offer depends on it.
func knownSenders(ctx context.Context, source Traffic, site Site, options Options) ([]Hour, error) {
	source.relabel = func(a traffic.Arrival) traffic.Arrival {
		if a.Key == requestlog.ObservedKey {
			a.Key = "length-" + strconv.Itoa(bits.Len(uint(a.OutputTokens)))
		}
		return a
	}
	d, err := replay(ctx, source, site, options)
	if err != nil {
		return nil, err
	}
	return d.bids(options), nil
}

func (t Traffic) observed() bool {
	for first := range t.Arrivals() {
		return first.Key == requestlog.ObservedKey
	}
	return false
}
