package local

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

const partFile = "commands.json"

// part is what one host of a Spread runs. Its paths start at its folder.
type part struct {
	Processes []command `json:"processes"`
	Proxies   []proxy   `json:"proxies,omitempty"`
	// Callers has the site of each host, by name or address, that may call a proxy with no From.
	Callers map[string]string `json:"callers,omitempty"`
	// Gatherer, if set, stands between its simulators and the meter.
	Gatherer *gatherer `json:"gatherer,omitempty"`
}

type gatherer struct {
	Listen     string  `json:"listen"`
	MeterURL   string  `json:"meter_url"`
	ClockScale float64 `json:"clock_scale"`
}

type command struct {
	Name  string   `json:"name"`
	Index int      `json:"index"`
	URL   string   `json:"url"`
	Cores int      `json:"cores"`
	Args  []string `json:"args"`
}

type proxy struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Listen string `json:"listen"`
	Target string `json:"target"`
}

// StartPart copies a folder of WriteParts to workDir, which must be empty, and starts its nodes there without waiting for
// them. The cluster lists only those, and is never nil: kill it even after an error.
func StartPart(ctx context.Context, dir, workDir, binary string, network *netfault.Network) (*Cluster, error) {
	c := &Cluster{Dir: workDir, options: Options{Binary: binary}}
	c.proxyCtx, c.stopProxies = context.WithCancel(context.WithoutCancel(ctx))
	if err := os.Mkdir(filepath.Join(workDir, "logs"), 0o700); err != nil {
		return c, err
	}
	text, err := os.ReadFile(filepath.Join(dir, partFile))
	if err != nil {
		return c, err
	}
	var own part
	if err := json.Unmarshal(text, &own); err != nil {
		return c, fmt.Errorf("%s: %w", filepath.Join(dir, partFile), err)
	}
	if err := os.CopyFS(workDir, os.DirFS(dir)); err != nil {
		return c, err
	}
	for host, site := range own.Callers {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if err != nil {
			return c, err
		}
		for _, address := range addresses {
			network.Know(site, address.Unmap())
		}
	}
	for _, p := range own.Proxies {
		listener, err := node.Listen(ctx, "proxy", p.Listen)
		if err != nil {
			return c, err
		}
		c.proxies.Go(func() { network.ProxyFor(c.proxyCtx, listener, p.From, p.To, p.Target) })
	}
	if err := c.startGatherer(own.Gatherer); err != nil {
		return c, err
	}
	for _, command := range own.Processes {
		p := NewProcess(command.Name, command.URL, filepath.Join(workDir, "logs"), command.Cores, binary, command.Args...)
		p.Index, p.dir = command.Index, workDir
		c.add(p)
	}
	for _, p := range slices.Backward(c.Processes()) {
		if err := p.Start(); err != nil {
			return c, err
		}
	}
	return c, nil
}

func (c *Cluster) startGatherer(planned *gatherer) error {
	if planned == nil {
		return nil
	}
	meterURL, err := url.Parse(planned.MeterURL)
	if err != nil {
		return err
	}
	listener, err := node.Listen(c.proxyCtx, "gatherer", planned.Listen)
	if err != nil {
		return err
	}
	g := meter.NewGatherer(clock.New(planned.ClockScale), meterURL)
	server := &http.Server{Handler: g, ReadHeaderTimeout: startTimeout}
	c.proxies.Go(func() { _ = server.Serve(listener) }) // until it is closed
	c.proxies.Go(func() {
		defer server.Close()
		g.Run(c.proxyCtx)
	})
	return nil
}

// add takes processes in the order of Processes, in which gates come before their simulators.
func (c *Cluster) add(p *Process) {
	switch p.args[0] {
	case "router":
		c.Routers = append(c.Routers, p)
	case "controller":
		if p.Name == RelayName(p.Index) {
			c.Relays = append(c.Relays, p)
		} else {
			c.Controllers = append(c.Controllers, p)
		}
	case "gate":
		c.Machines = append(c.Machines, Machine{Gate: p})
	case "sim":
		c.Machines[slices.IndexFunc(c.Machines, func(m Machine) bool { return m.Gate.Index == p.Index })].Sim = p
	case "redfish-hook":
		c.Hook = p
	default:
		c.Meter = p
	}
}
