package local

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// MeterName is the simulated meter's process.
const MeterName = "meter"

// NodeName is the name of a router, a controller, or a machine's gate.
func NodeName(node scenario.Node) string {
	if node.Role == scenario.Machine {
		node.Role = "gate"
	}
	return fmt.Sprintf("%s-%d", node.Role, node.Index)
}

// SimName is the name of a machine's simulator.
func SimName(machine int) string { return fmt.Sprint("sim-", machine) }

// Spread says where the nodes of a cluster on separate hosts run.
type Spread struct {
	// Hosts are the names by which they reach each other.
	Hosts []string
	// Seats has each node and the meter, by name. A simulator sits with its gate, and the hook with the meter.
	Seats map[string]Seat
	// NextPort counts up. No two hosts use the same port, so any of them can be one machine.
	NextPort int
}

// Seat is one node's place.
type Seat struct {
	Host, Cores int
	// Proxied makes it reach the controllers through proxies on its own host.
	Proxied bool
}

func (s *Spread) seat(process string) Seat {
	if process == HookName {
		process = MeterName
	}
	return s.Seats[strings.Replace(process, "sim-", "gate-", 1)]
}

// address takes a port for a use such as "gate-3/link".
func (s *Spread) address(use string) string {
	process, listener, _ := strings.Cut(use, "/")
	host := s.Hosts[s.seat(process).Host]
	onMachine := strings.HasPrefix(process, "sim-") || strings.HasPrefix(process, "gate-")
	if listener == "pprof" || listener == "proxy" || listener == "" && onMachine {
		host = loopback.String()
	}
	s.NextPort++
	return net.JoinHostPort(host, strconv.Itoa(s.NextPort-1))
}

// ListenAt is where to listen so as to be reached at address. A host may know its own name as a loopback address.
func ListenAt(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// WriteParts lays out a cluster and starts nothing. Host i gets the folder partDir(i), for OpenPart: its
// config, its nodes' certificates and their commands. Options.Dir is only for work in progress.
func WriteParts(options Options, spread *Spread, partDir func(host int) string) (Manifest, error) {
	c := &Cluster{Dir: options.Dir, ConfigPath: filepath.Join(options.Dir, config.FileName), options: options, spread: spread}
	if err := c.writeCredentials(&state{}); err != nil {
		return Manifest{}, err
	}
	site, err := c.layOut()
	if err != nil {
		return Manifest{}, err
	}
	byHost := make([][]*Process, len(spread.Hosts))
	for _, p := range c.Processes() {
		byHost[spread.seat(p.Name).Host] = append(byHost[spread.seat(p.Name).Host], p)
	}
	for host, processes := range byHost {
		if err := c.writePart(partDir(host), *site, processes); err != nil {
			return Manifest{}, err
		}
	}
	if last := spread.NextPort - 1; last > 65535 {
		return Manifest{}, fmt.Errorf("the nodes need ports up to %d: choose a lower first port", last)
	}
	return c.manifest(), nil
}

func (c *Cluster) writePart(dir string, site config.Config, processes []*Process) error {
	const heading = "One host's part of a drill."
	if err := os.MkdirAll(filepath.Join(dir, site.Certificates), 0o700); err != nil {
		return err
	}
	own := part{}
	files := map[string]bool{filepath.Join(site.Certificates, "ca.crt"): true}
	for _, p := range processes {
		args := each(p.args, func(arg string) string { return strings.TrimPrefix(arg, c.Dir+string(filepath.Separator)) })
		own.Processes = append(own.Processes, command{Name: p.Name, Index: p.Index, URL: p.URL, Cores: p.cores, Args: args})
		if p == c.Hook {
			files[hookFile] = true
		}
		if !slices.Contains(args, "--config") {
			continue
		}
		files[filepath.Join(site.Certificates, p.Name+".pem")] = true
		if _, isGate := site.Gates[p.Name]; !isGate {
			files[site.Credentials] = true
		}
	}
	if c.Hook != nil {
		files[hookTokenFile] = true
	}
	// Every host has the whole config, as at a real site, or status would warn that they differ.
	for _, gate := range site.Gates {
		for _, engine := range gate.Engines {
			files[engine.Profile] = true
		}
	}
	var err error
	for name := range maps.Keys(files) {
		err = cmp.Or(err, os.Link(filepath.Join(c.Dir, name), filepath.Join(dir, name)))
	}
	for i, p := range own.Processes {
		if !c.spread.Seats[p.Name].Proxied {
			continue
		}
		for _, controller := range site.Controllers {
			listen := c.spread.address(p.Name + "/proxy")
			own.Proxies = append(own.Proxies, proxy{From: p.Name, To: controller.Name, Listen: listen, Target: controller.Feed})
			own.Processes[i].Args = append(own.Processes[i].Args, "--feeds", listen)
		}
	}
	return errors.Join(err, site.Write(filepath.Join(dir, config.FileName), heading), writeJSON(filepath.Join(dir, partFile), own))
}
