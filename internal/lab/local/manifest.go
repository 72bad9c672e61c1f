package local

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// ManifestFile exists only while a cluster serves.
const ManifestFile = "cluster.json"

// Manifest tells clients and scripts where a cluster is.
type Manifest struct {
	Routers       []Endpoint    `json:"routers"`
	Controllers   []Endpoint    `json:"controllers"`
	Machines      []MachinePIDs `json:"machines"`
	MeterURL      string        `json:"meter_url"`
	APIKey        string        `json:"api_key"`
	OperatorToken string        `json:"operator_token"`
	ClockScale    float64       `json:"clock_scale"`
	// TenantKeys holds a secret for each key that a drill's traffic names.
	TenantKeys map[string]string `json:"tenant_keys,omitempty"`
	// The rest are for a site of a fleet. ResidencyKeys holds the secret of a key with each may_run_in.
	Site          string                     `json:"site,omitempty"`
	Area          string                     `json:"area,omitempty"`
	ResidencyKeys map[fleet.Residency]string `json:"may_run_in_keys,omitempty"`
}

// Endpoint is a router or a controller.
type Endpoint struct {
	URL  string `json:"url"`
	PID  int    `json:"pid"`
	Name string `json:"name"`
}

// MachinePIDs are a machine's two processes.
type MachinePIDs struct {
	GatePID int    `json:"gate_pid"`
	SimPID  int    `json:"sim_pid"`
	GateURL string `json:"gate_url"`
	SimURL  string `json:"sim_url"`
}

// EndpointURLs lists the nodes' HTTP addresses.
func EndpointURLs(endpoints []Endpoint) []string {
	return each(endpoints, func(e Endpoint) string { return e.URL })
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	endpoint := func(p *Process) Endpoint { return Endpoint{URL: cmp.Or(p.frontURL, p.URL), PID: p.PID(), Name: p.Name} }
	return Manifest{
		Routers:     each(c.Routers, endpoint),
		Controllers: each(c.Controllers, endpoint),
		Machines: each(c.Machines, func(m Machine) MachinePIDs {
			return MachinePIDs{GatePID: m.Gate.PID(), SimPID: m.Sim.PID(), GateURL: m.Gate.URL, SimURL: m.Sim.URL}
		}),
		Site: c.Site, Area: c.Area, ResidencyKeys: c.ResidencyKeys,

		MeterURL:      c.Meter.URL,
		APIKey:        c.APIKey,
		TenantKeys:    c.TenantKeys,
		OperatorToken: c.OperatorToken,
		ClockScale:    c.options.ClockScale,
	}
}
