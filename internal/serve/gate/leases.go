package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// leases counts the open requests of the capped API keys that hash to this gate.
// A place is held by a stream, so a dead router's places free themselves.
type leases struct {
	mu    sync.Mutex
	taken map[string]int
}

func (l *leases) serve(stream *gatelink.Stream, lease *gatelink.Lease) {
	granted := l.add(lease.Name, 1, lease.Limit)
	_ = stream.Send(&gatelink.Leased{OK: granted}) // Wait notices a dead stream
	if granted {
		stream.Wait()
		l.add(lease.Name, -1, 0)
	}
}

func (l *leases) add(name string, places, limit int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if limit > 0 && l.taken[name] >= limit {
		return false
	}
	if l.taken == nil {
		l.taken = map[string]int{}
	}
	l.taken[name] += places
	if l.taken[name] == 0 {
		delete(l.taken, name)
	}
	return true
}
