package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

const voters, portsEach = 3, 4

// site is the controllers and relays, a process each.
type site struct {
	dir       string
	config    *config.Config
	authority *pki.Authority
	processes []*local.Process
	client    *api.Client
}

func startSite(ctx context.Context, dir string) (s *site, err error) {
	s = &site{dir: dir, config: config.Default()}
	binary, err := local.Build(ctx, dir)
	if err != nil {
		return s, err
	}
	addresses, err := freeAddresses(portsEach * (voters + *relays))
	if err != nil {
		return s, err
	}
	token, commands, err := s.layOut(addresses)
	if err != nil {
		return s, err
	}
	for _, c := range commands {
		s.processes = append(s.processes, local.NewProcess(c.name, c.url, dir, *threads, binary, c.args...))
	}
	var urls []string
	for _, controller := range s.config.Controllers {
		urls = append(urls, controller.URL)
	}
	fmt.Printf("dashboard: %s/#token=%s\n", urls[0], token)
	s.client = api.NewClient(urls, token, http.DefaultClient)
	for _, process := range s.processes {
		if err := process.Start(); err != nil {
			return s, err
		}
	}
	for _, process := range s.processes {
		if err := process.WaitReady(ctx); err != nil {
			return s, err
		}
	}
	return s, nil
}

// writeSite lays out a site for separate machines, and says how to start it.
func writeSite(dir string, hosts []string) error {
	const firstPort = 7400
	if len(hosts) < voters || dir == "" {
		return fmt.Errorf("--hosts needs at least %d hosts, and --dir", voters)
	}
	var addresses []string
	for _, host := range hosts {
		for port := range portsEach {
			addresses = append(addresses, net.JoinHostPort(host, fmt.Sprint(firstPort+port)))
		}
	}
	token, commands, err := (&site{dir: dir, config: config.Default()}).layOut(addresses)
	for i, c := range commands {
		fmt.Printf("%s: ebbgate %s\n", hosts[i], strings.Join(c.args, " "))
	}
	fmt.Println("token:", token)
	return err
}

func freeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// commandLine starts one controller or relay.
type commandLine struct {
	name, url string
	args      []string
}

// layOut writes the config, certificates and an operator's token. Each controller takes portsEach of the addresses.
func (s *site) layOut(addresses []string) (token string, commands []commandLine, err error) {
	s.authority, err = pki.CreateAuthority(filepath.Join(s.dir, s.config.Certificates))
	if err != nil {
		return "", nil, err
	}
	key, token := auth.NewKey("bench", auth.Command)
	if err := auth.WriteFile(filepath.Join(s.dir, s.config.Credentials), key); err != nil {
		return "", nil, err
	}
	path := filepath.Join(s.dir, config.FileName)
	for own := range slices.Chunk(addresses, portsEach) {
		web, feed, raft, profiler := own[0], own[1], own[2], own[3]
		role, name := pki.Controller, fmt.Sprint("controller-", len(commands))
		if len(commands) < voters {
			s.config.Controllers = append(s.config.Controllers, config.Controller{Name: name, Raft: raft, Feed: feed, URL: "http://" + web})
		} else {
			role, name = pki.Relay, fmt.Sprint("relay-", len(commands)-voters)
			s.config.Relays = append(s.config.Relays, config.Relay{Name: name, Feed: feed})
		}
		if _, err := s.identity(role, name); err != nil {
			return "", nil, err
		}
		commands = append(commands, commandLine{name, "http://" + web, []string{
			"controller", "--config", path, "--name", name, "--listen", web, "--pprof", profiler, "--data-dir", filepath.Join(s.dir, name),
		}})
	}
	s.config.Format, s.config.Placement = config.Format, config.Prepared
	s.config.Models = config.Models{fleet.Large: {"larkspur-large"}, fleet.Small: {"larkspur-small"}}
	return token, commands, s.config.Write(path, "Written by bench/controller.")
}

func (s *site) identity(role pki.Role, name string) (*pki.Identity, error) {
	path, err := s.authority.Issue(pki.Peer{Role: role, Name: name}, pki.DefaultLifetime)
	if err != nil {
		return nil, err
	}
	return pki.Load(filepath.Dir(path), name)
}

func (s *site) stop() {
	for _, process := range s.processes {
		process.Kill()
	}
}

// metrics is one process's /metrics.
type metrics map[string]*dto.MetricFamily

func (s *site) scrape(ctx context.Context) (all []metrics, err error) {
	for _, process := range s.processes {
		families, err := scrapeOne(ctx, process)
		if err != nil {
			return nil, err
		}
		all = append(all, families)
	}
	return all, nil
}

func scrapeOne(ctx context.Context, process *local.Process) (metrics, error) {
	page, err := process.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(strings.NewReader(page))
}

func (m metrics) sum(name string) (total float64) {
	for _, series := range m[name].GetMetric() {
		total += series.GetGauge().GetValue() + series.GetCounter().GetValue()
	}
	return total
}

func (m metrics) leads() bool { return m.sum("ebbgate_controller_leader") == 1 }

// planTimesSince gives each quantile as the upper edge of its bucket, so it errs on the slow side.
func (m metrics) planTimesSince(earlier metrics) string {
	const name, ahead = "ebbgate_controller_plan_seconds", "ebbgate_controller_absorb_seconds_total"
	now := m[name].GetMetric()[0].GetHistogram()
	then := earlier[name].GetMetric()[0].GetHistogram()
	plans := float64(now.GetSampleCount() - then.GetSampleCount())
	withinMs := func(share float64) float64 {
		edgeS := 0.0
		for i, bucket := range now.GetBucket() {
			edgeS = bucket.GetUpperBound()
			if float64(bucket.GetCumulativeCount()-then.GetBucket()[i].GetCumulativeCount()) >= share*plans {
				break
			}
		}
		return edgeS * 1000
	}
	return fmt.Sprintf("%.0f plans, mean %.1f ms, p50 within %g ms, "+
		"p99 within %g ms, all within %g ms; between plans, %.1f ms a plan on reports",
		plans, (now.GetSampleSum()-then.GetSampleSum())/plans*1000, withinMs(0.5), withinMs(0.99), withinMs(1),
		(m.sum(ahead)-earlier.sum(ahead))/plans*1000)
}
