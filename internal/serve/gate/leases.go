package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// leases counts the open requests of the capped API keys that hash to this gate.
// A place is held by a stream, so a dead router's places free themselves.
type leases struct {
	mu    sync.Mutex
	taken map[string]int
	// orphans are the places whose routers have gone while their runs may go on. The next request with the key takes one over.
	orphans map[attempt.Key]*gatelink.Lease
}

func (g *Gate) serveLease(stream *gatelink.Stream, lease *gatelink.Lease) {
	if lease.Router != 0 && !stream.Broken() {
		g.leases.heardFrom(lease.Router)
	}
	granted := g.leases.take(lease)
	_ = stream.Send(&gatelink.Leased{OK: granted}) // Wait notices a dead stream
	if !granted {
		return
	}
	stream.Wait()
	if !stream.Broken() || lease.Key == (attempt.Key{}) {
		g.leases.giveBack(lease)
		return
	}
	g.leases.orphan(lease)
	go func() {
		leftS := g.Strain.AwakeS()
		for going := true; going; {
			going = g.Clock.Sleep(g.life, core.TickS) && g.Strain.AwakeS()-leftS < g.now().OrphanLifeS()
		}
		g.leases.expire(lease)
	}()
}

func (l *leases) take(lease *gatelink.Lease) (granted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken == nil {
		l.taken, l.orphans = map[string]int{}, map[attempt.Key]*gatelink.Lease{}
	}
	if orphan := l.orphans[lease.Key]; orphan != nil && orphan.Name == lease.Name {
		delete(l.orphans, lease.Key)
		return true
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

// orphan keeps one place for a key, which has one run however many read it.
func (l *leases) orphan(lease *gatelink.Lease) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if earlier := l.orphans[lease.Key]; earlier != nil {
		l.free(earlier.Name)
	}
	l.orphans[lease.Key] = lease
}

// heardFrom frees the orphans of a router that has outlived its link. It counts its open requests again by itself.
func (l *leases) heardFrom(router uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, orphan := range l.orphans {
		if orphan.Router == router {
			delete(l.orphans, key)
			l.free(orphan.Name)
		}
	}
}

func (l *leases) expire(lease *gatelink.Lease) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.orphans[lease.Key] == lease {
		delete(l.orphans, lease.Key)
		l.free(lease.Name)
	}
}

func (l *leases) free(name string) {
	l.taken[name]--
	if l.taken[name] == 0 {
		delete(l.taken, name)
	}
}
