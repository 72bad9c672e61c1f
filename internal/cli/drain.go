package cli

import (
	"context"
	"math"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/feed"
)

// drainS is how long a stopping router or gate waits for its answers. Nothing limits an answer's length, so by default nothing limits this.
func drainS(timeout time.Duration) float64 {
	if timeout < 0 {
		return math.Inf(1)
	}
	return timeout.Seconds()
}

// registerDrain adds --drain-timeout, which is negative unless it is given.
func registerDrain(set *pflag.FlagSet, timeout *time.Duration, usage string) {
	set.DurationVar(timeout, "drain-timeout", -1, usage+" (default: until they end)")
	set.Lookup("drain-timeout").DefValue = "0"
}

// secondSignal keeps the second SIGINT or SIGTERM from killing the process, and returns a context that ends with it. A third kills.
func secondSignal() (context.Context, context.CancelFunc) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	waiting, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		defer signal.Stop(signals)
		for range cap(signals) {
			select {
			case <-signals:
			case <-waiting.Done():
			}
		}
	}()
	return waiting, stop
}

func feedOptions(n *node.Node) feed.Options {
	return feed.Options{
		Clock: n.Clock, Identity: n.Identity, Dialer: n.Dialer, Controllers: n.FeedsOr(n.Config.Feeds()), Log: n.Log, About: n.About,
		Voters: n.FeedsOr(n.Config.VoterFeeds()),
	}
}

// serveUntilDrained runs a role that drains when ctx ends. The node's HTTP
// server and the helpers run on until it has.
func serveUntilDrained(ctx context.Context, n *node.Node, role func(context.Context), helpers ...func(context.Context)) error {
	ctx, drain := context.WithCancel(ctx)
	defer drain()
	var err error
	withHelpers(ctx, role, append(helpers, func(life context.Context) {
		err = n.Serve(life)
		drain()
	})...)
	return err
}

// withHelpers runs the helpers until the role has returned, which may be long after ctx has ended.
func withHelpers(ctx context.Context, role func(context.Context), helpers ...func(context.Context)) {
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	for _, helper := range helpers {
		running.Go(func() { helper(life) })
	}
	role(ctx)
	stop()
	running.Wait()
}
