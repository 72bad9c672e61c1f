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
	lookPeriod  = time.Second
	lookTimeout = 5 * time.Second
)

// checkHost finds what would spoil the run, before anything is started.
func (p *part) checkHost(ctx context.Context) error {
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
	if limit.Max < uint64(p.own.Files) {
		return fmt.Errorf("a process may open %d files, but needs %d: raise ulimit -n, or add routers or load hosts", limit.Max, p.own.Files)
	}
	return nil
}

// awaitSite returns once this host's nodes are ready and the site is whole, or fails when ctx ends.
func (p *part) awaitSite(ctx context.Context) error {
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
			return fmt.Errorf("the site was not ready in time: %w", reason)
		case <-time.After(lookPeriod):
		}
	}
}

func (p *part) lookAtSite(ctx context.Context) error {
	site := p.site.Cluster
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

// refusal is a reply other than 200.
type refusal struct {
	url, text string
	code      int
}

func (r *refusal) Error() string { return r.url + ": " + r.text }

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
		err = &refusal{url, strings.TrimSpace(string(body)), response.StatusCode}
	}
	return string(body), err
}
