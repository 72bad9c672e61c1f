package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/gatelink"
)

// A router that hears from no gate pings some. If they are silent too, it is
// more likely cut off than alone in working. It then says so at once, so that its
// clients have the time to try another router. It knows before its links time out.
const (
	reachTickS  = 0.2
	cutOffTicks = 4
	maxPings    = 32
)

var errCutOff = errors.New("no gate answers this router")

// reach is whether the router can hear any gate.
type reach struct {
	heard  atomic.Bool
	cutOff atomic.Bool
}

func (r *reach) hear() {
	r.heard.Store(true)
	r.cutOff.Store(false)
}

func (rt *Router) watchReach(ctx context.Context) {
	silentTicks := 0
	// A fast clock does not make the network faster.
	tickS := max(reachTickS, reachTickS*rt.Clock.Scale()/2)
	rt.Clock.Every(ctx, tickS, func() {
		gates := rt.allHomes()
		// With one gate there is no telling which of the two is at fault.
		if rt.reach.heard.Swap(false) || len(gates) < 2 {
			silentTicks = 0
			rt.reach.cutOff.Store(false)
			return
		}
		if silentTicks++; silentTicks >= cutOffTicks && !rt.reach.cutOff.Swap(true) {
			rt.Log.Warn("cut off", "reason", errCutOff)
		}
		pings := 1
		if silentTicks > 1 {
			pings = min(len(gates), maxPings)
		}
		for first, i := rand.IntN(len(gates)), 0; i < pings; i++ {
			go rt.ping(ctx, gates[(first+i)%len(gates)].Address, cutOffTicks*tickS)
		}
	})
}

func (rt *Router) ping(ctx context.Context, gate gatelink.Address, waitS float64) {
	ctx, cancel := context.WithTimeout(ctx, rt.Clock.Real(waitS))
	defer cancel()
	stream, err := rt.links.Call(ctx, gate, &gatelink.Claim{}, &gatelink.Claimed{})
	if err == nil {
		stream.Close()
	}
	// A refused connection shows that the network works.
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
		rt.reach.hear()
	}
}
