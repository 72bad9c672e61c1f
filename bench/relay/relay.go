package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

var relayNames = []string{
	"direct", "ebbgate", "ebbgate-other", "ebbgate-unjoined", "haproxy", "haproxy-corked", "nginx", "nginx-buffered",
}

// relay is whatever stands between the clients and the engines.
type relay struct {
	url func(pool larkspur.Pool, request int) string
	// transport, if set, is what clients need to reach it.
	transport                      *http.Transport
	apiKey                         string
	pids, gatePIDs, controllerPIDs []int
	profiled                       []*local.Process
	stop                           func()
}

func (s settings) startRelay(ctx context.Context, name, clients string, all engines, traffic shape) (*relay, error) {
	dir, err := os.MkdirTemp(s.dir, name)
	if err != nil {
		return nil, err
	}
	switch name {
	case "direct":
		return &relay{stop: func() {}, url: func(pool larkspur.Pool, request int) string {
			return "http://" + all[pool][request%len(all[pool])]
		}}, nil
	case "ebbgate-other":
		s.binary = s.other
		fallthrough
	case "ebbgate", "ebbgate-unjoined":
		return s.startEbbgate(ctx, dir, all, name, clients, traffic)
	}
	p := peer{Name: name, Dir: dir, Threads: s.threads, Engines: all}
	if clients != "plain" {
		p.Certificate = s.certificate.path
	}
	r, err := startPeer(ctx, p)
	if err == nil {
		r.transport = s.certificate.transport(clients)
	}
	return r, err
}

var profilerAddress = regexp.MustCompile(`"profiler serving".*"address":"([^"]+)"`)

// profile saves a CPU profile over the next period and then a heap profile, if dir is set.
func (r *relay) profile(ctx context.Context, dir, label string, period time.Duration) (wait func()) {
	var running sync.WaitGroup
	for _, p := range r.profiled {
		log, _ := os.ReadFile(p.LogPath) // with no log there is no address
		found := profilerAddress.FindSubmatch(log)
		if found == nil {
			continue
		}
		running.Go(func() {
			base := "http://" + string(found[1]) + "/debug/pprof/"
			prefix := filepath.Join(dir, label+"-"+p.Name)
			err := download(ctx, fmt.Sprintf("%sprofile?seconds=%.0f", base, period.Seconds()), prefix+".cpu")
			if err == nil {
				err = download(ctx, base+"heap", prefix+".heap")
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, "no profile:", err)
			}
		})
	}
	return running.Wait
}

func download(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// usage is some processes' user and system time so far, and their resident memory.
type usage struct{ cpuS, bytes float64 }

func usageOf(pids []int) (usage, error) {
	var sum usage
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return sum, err
		}
		stat, err := process.Stat()
		if err != nil {
			return sum, err
		}
		sum.cpuS += stat.CPUTime()
		sum.bytes += float64(stat.ResidentMemory())
	}
	return sum, nil
}
