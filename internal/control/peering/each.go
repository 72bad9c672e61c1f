package peering

import (
	"context"
	"maps"
	"reflect"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// followPeriod is real time, like the edits to a config.
const followPeriod = 200 * time.Millisecond

// EachPeer calls run, on a goroutine of its own, for each peer that the config lists, until ctx ends.
// A run's context ends when its peer's entry changes or goes, and the next run for that peer waits for it to return.
func EachPeer(ctx context.Context, identity *pki.Identity, dialer socket.Dialer, current func() *config.Config, run func(context.Context, *Client)) {
	type task struct {
		client *Client
		stop   context.CancelFunc
		done   sync.WaitGroup
	}
	tasks := map[string]*task{}
	stopUnless := func(keep func(*Client) bool) {
		maps.DeleteFunc(tasks, func(_ string, t *task) bool {
			if keep(t.client) {
				return false
			}
			t.stop()
			t.done.Wait()
			t.client.Close()
			return true
		})
	}
	defer stopUnless(func(*Client) bool { return false })
	for ticks := time.Tick(followPeriod); ctx.Err() == nil; {
		site := current()
		stopUnless(func(c *Client) bool {
			listed, _ := site.Peer(c.Peer.Name)
			return reflect.DeepEqual(listed, c.Peer) && c.from == located(site.Name, site.Area)
		})
		for _, peer := range site.Peers {
			if tasks[peer.Name] == nil {
				own, stop := context.WithCancel(ctx)
				t := &task{client: NewClient(identity, dialer, site, peer), stop: stop}
				t.done.Go(func() { run(own, t.client) })
				tasks[peer.Name] = t
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
