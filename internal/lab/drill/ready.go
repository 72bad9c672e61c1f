package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// These are in real time.
const (
	// leastNotice is the least time from a host's start to the run's.
	leastNotice = 3 * time.Second
	mostNotice  = time.Hour
	lookPeriod  = time.Second
	lookTimeout = 5 * time.Second
)

// streamS is several times a usual answer's length, which covers the busiest router's greater share.
const streamS = 100

// neededFiles is for one of this host's processes. Routers and clients have a connection for each stream.
func (p *part) neededFiles() int {
	run := p.plan.Run
	streams := int(float64(run.PlannedRequests) * min(streamS/run.DurationS, 1))
	switch p.own.Role {
	case RouterHost:
		return p.Fleet.Machines + streams/p.Fleet.Routers
	case LoadHost:
		return streams * len(p.own.Shards) / p.plan.Shards
	}
	return 0
}

// checkHost finds what would spoil the run, before anything is started.
func (p *part) checkHost(ctx context.Context) error {
	if notice := time.Until(p.Start); notice < leastNotice || notice > mostNotice {
		return fmt.Errorf("the start is in %s by this host's clock, but must be from %s to %s away",
			notice.Round(time.Second), leastNotice, mostNotice)
	}
	if runtime.NumCPU() < p.own.Cores {
		return fmt.Errorf("the plan gives %s %d cores, but this host has %d", p.own.Name, p.own.Cores, runtime.NumCPU())
	}
	for _, host := range p.plan.Hosts {
		if host.Role == GateHost && p.own.Role != RouterHost && host.Name != p.own.Name {
			continue
		}
		if _, err := net.DefaultResolver.LookupHost(ctx, host.Name); err != nil {
			return err
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if needed := p.neededFiles(); limit.Max < uint64(needed) {
		return fmt.Errorf("a process may open %d files, but needs %d: raise ulimit -n", limit.Max, needed)
	}
	return nil
}

// awaitSite returns once this host's nodes are ready and the site is whole, or fails at the start. Every host
// looks for itself, so all give up if any node is missing.
func (p *part) awaitSite(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, p.Start)
	defer cancel()
	own, ownCtx := errgroup.WithContext(ctx)
	for _, process := range p.cluster.Processes() {
		own.Go(func() error { return process.WaitReady(ownCtx) })
	}
	if err := own.Wait(); err != nil {
		return err
	}
	var reason error
	for {
		err := p.lookAtSite(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the site was not ready by the start: %w", reason)
		case <-time.After(lookPeriod):
		}
	}
}

func (p *part) lookAtSite(ctx context.Context) error {
	site := p.plan.Cluster
	if _, err := look(ctx, site.MeterURL+"/readyz", ""); err != nil {
		return err
	}
	status, err := look(ctx, site.Controllers[p.Index%len(site.Controllers)].URL+"/v1/status", site.OperatorToken)
	if err != nil {
		return err
	}
	health := gjson.Get(status, "health")
	gates := health.Get("live_gates").Int()
	routers := health.Get("live_routers").Int()
	dead := health.Get("dead_controllers")
	if gates < int64(p.Fleet.Machines) || routers < int64(p.Fleet.Routers) || len(dead.Array()) > 0 {
		return fmt.Errorf("the controllers hear %d of %d gates and %d of %d routers, and miss the controllers %s",
			gates, p.Fleet.Machines, routers, p.Fleet.Routers, dead.Raw)
	}
	if p.own.Role == LoadHost {
		for _, url := range local.EndpointURLs(site.Routers) {
			_, failure := look(ctx, url+"/readyz", "")
			err = errors.Join(err, failure)
		}
	}
	return err
}

func look(ctx context.Context, url, token string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, strings.TrimSpace(string(body)))
	}
	return string(body), err
}
