package gate

import (
	"math"
	"slices"
	"sync"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const (
	// recountS is how long a router that is back in touch needs to have its open requests counted again.
	recountS = 1.5 * gatelink.LeaseRenewS
	// returnS is how long it may take to get back after a brief break, since it tries a gate that is down twice a second.
	returnS = 1.0
	// sharingTries are a call's try and the one that it replaces, whose router may have hung.
	sharingTries = 2
)

// leases counts the open requests of the capped API keys that hash to this gate.
// A place is held by a stream, so a dead router's places free themselves.
type leases struct {
	mu    sync.Mutex
	taken map[string]int
	// orphans are the places whose links have broken while their requests, or their runs, may go on.
	orphans map[claimant][]*orphan
	// calls has the places of requests that name their call.
	calls map[callName]*place
}

type callName struct {
	claimant
	call uint64
}

// place lasts until the last of its tries has ended.
type place struct{ tries int }

// claimant is who may take an orphan over: any request with its idempotency key or, if it has none, an accepted one of its router.
type claimant struct {
	name   string
	key    wire.Key
	router uint64
}

func claimantOf(lease *gatelink.Lease) claimant {
	if lease.Key != (wire.Key{}) {
		return claimant{name: lease.Name, key: lease.Key}
	}
	return claimant{name: lease.Name, router: lease.Router}
}

type orphan struct {
	router uint64
	// untilS ends it before its run would have. It is infinite while its router may be dead.
	untilS float64
}

func (g *Gate) serveLease(stream *gatelink.Stream, lease *gatelink.Lease) {
	if lease.Router != 0 && !stream.Broken() {
		g.leases.heardFrom(lease.Router, g.Strain.AwakeS())
	}
	held := g.leases.take(lease)
	_ = stream.Send(&gatelink.Leased{OK: held != nil}) // Wait notices a dead stream
	if held == nil {
		return
	}
	stream.Wait()
	if last := g.leases.leave(lease, held); !last {
		return
	}
	if !stream.Broken() {
		g.leases.giveBack(lease)
		return
	}
	leftS := g.Strain.AwakeS()
	kept := g.leases.orphan(lease, leftS)
	go func() {
		for going := true; going; {
			going = g.Clock.Sleep(g.life, core.TickS) && g.Strain.AwakeS() < min(leftS+g.now().OrphanLifeS(stream.RouterCongested()), g.leases.endS(kept))
		}
		g.leases.expire(lease, kept)
	}()
}

// take returns nil if the key is at its cap.
func (l *leases) take(lease *gatelink.Lease) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken == nil {
		l.taken, l.orphans, l.calls = map[string]int{}, map[claimant][]*orphan{}, map[callName]*place{}
	}
	name := callName{claimantOf(lease), lease.Call}
	if shared := l.calls[name]; shared != nil && shared.tries < sharingTries {
		shared.tries++
		return shared
	}
	if !l.count(lease) {
		return nil
	}
	own := &place{tries: 1}
	if lease.Call != 0 {
		l.calls[name] = own
	}
	return own
}

// leave reports whether no other try holds the place.
func (l *leases) leave(lease *gatelink.Lease, held *place) (last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held.tries--
	if name := (callName{claimantOf(lease), lease.Call}); held.tries == 0 && l.calls[name] == held {
		delete(l.calls, name)
	}
	return held.tries == 0
}

func (l *leases) count(lease *gatelink.Lease) (granted bool) {
	if h := claimantOf(lease); len(l.orphans[h]) > 0 && (h.key != wire.Key{} || lease.Limit == 0) {
		return l.remove(h, l.orphans[h][0])
	}
	if lease.Limit > 0 && l.taken[lease.Name] >= lease.Limit {
		return false
	}
	l.taken[lease.Name]++
	return true
}

func (l *leases) giveBack(lease *gatelink.Lease) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free(lease.Name)
}

// orphan keeps a place whose link has broken. A request with no idempotency key goes on only if its router lives.
func (l *leases) orphan(lease *gatelink.Lease, nowS float64) *orphan {
	l.mu.Lock()
	defer l.mu.Unlock()
	h, kept := claimantOf(lease), &orphan{router: lease.Router, untilS: math.Inf(1)}
	switch {
	case h.key == wire.Key{}:
		kept.untilS = nowS + returnS + recountS
	case len(l.orphans[h]) > 0: // a key has one run, however many read it
		l.remove(h, l.orphans[h][0])
		l.free(lease.Name)
	}
	l.orphans[h] = append(l.orphans[h], kept)
	return kept
}

// heardFrom shortens the wait for a router that has outlived its link. What it does not count again has ended.
func (l *leases) heardFrom(router uint64, nowS float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, orphans := range l.orphans {
		for _, kept := range orphans {
			if kept.router == router {
				kept.untilS = min(kept.untilS, nowS+recountS)
			}
		}
	}
}

func (l *leases) endS(kept *orphan) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return kept.untilS
}

func (l *leases) expire(lease *gatelink.Lease, kept *orphan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.remove(claimantOf(lease), kept) {
		l.free(lease.Name)
	}
}

func (l *leases) remove(h claimant, kept *orphan) (found bool) {
	at := slices.Index(l.orphans[h], kept)
	if at < 0 {
		return false
	}
	if l.orphans[h] = slices.Delete(l.orphans[h], at, at+1); len(l.orphans[h]) == 0 {
		delete(l.orphans, h)
	}
	return true
}

func (l *leases) free(name string) {
	l.taken[name]--
	if l.taken[name] == 0 {
		delete(l.taken, name)
	}
}
